package security

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"
)

const (
	// RenewalWindow is the time before its expiry in which a certificate is
	// reported by nodes and renewed by RenewCertificates.
	RenewalWindow = 30 * 24 * time.Hour

	reloadInterval = 2 * time.Second
	// repeatedLogInterval is the time between log lines about one problem.
	repeatedLogInterval = time.Hour
)

// GetExpiry returns when the certificate, or an authority above it, expires. It
// returns the zero time for plaintext.
func (c *Credentials) GetExpiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.current.Load().expiry
}

// CheckExpiry fails if peers refuse the certificate for its age.
func (c *Credentials) CheckExpiry() error {
	if c != nil && time.Now().After(c.GetExpiry()) {
		return fmt.Errorf("certificate %s or its authority expired at %s; renew it with: regiondb certs create",
			c.files.Certificate, c.GetExpiry().Format(time.RFC3339))
	}
	return nil
}

// FollowFiles makes new connections use the certificate that is in the files, and
// logs why it cannot or that the certificate expires soon. It reads the files
// periodically and at each value of signals, until ctx ends.
func (c *Credentials) FollowFiles(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	if c == nil {
		return
	}
	logTimes := map[string]time.Time{}
	logProblem := func(level slog.Level, message string, arguments ...any) {
		if time.Since(logTimes[message]) >= repeatedLogInterval {
			logTimes[message] = time.Now()
			logger.Log(ctx, level, message, arguments...)
		}
	}
	for {
		isChanged, err := c.reloadCertificate()
		if isChanged {
			logger.Info("reloaded the certificate", "expiry", c.GetExpiry())
			clear(logTimes)
		}
		if err != nil {
			logProblem(slog.LevelError, "the certificate files are not in use", "error", err)
		}
		if err := loadRevokedKeys(c.files.Revoked); err != nil {
			logProblem(slog.LevelError, "some revocations are not in effect", "error", err)
		}
		if err := c.CheckExpiry(); err != nil {
			logProblem(slog.LevelError, "the certificate has expired", "error", err)
		} else if time.Until(c.GetExpiry()) < RenewalWindow {
			logProblem(slog.LevelWarn, "the certificate expires soon", "path", c.files.Certificate, "expiry", c.GetExpiry())
		}
		select {
		case <-signals:
			clear(logTimes)
		case <-time.After(reloadInterval):
		case <-ctx.Done():
			return
		}
	}
}

// reloadCertificate keeps the current certificate unless the files hold a valid
// one. The authorities are fixed, because etcd reads them only at its start.
func (c *Credentials) reloadCertificate() (isChanged bool, err error) {
	loaded, err := c.loadCertificate()
	if err == nil {
		isChanged = !c.current.Swap(loaded).Leaf.Equal(loaded.Leaf)
	}
	if authority, _ := os.ReadFile(c.files.Authority); !bytes.Equal(authority, c.authorityPEM) {
		err = errors.Join(err, fmt.Errorf("%s has changed, which needs a restart of this node", c.files.Authority))
	}
	return isChanged, err
}
