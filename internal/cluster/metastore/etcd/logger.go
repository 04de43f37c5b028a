package etcd

import (
	"context"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/time/rate"
)

// actionableMessages are etcd's warnings about its disk, processor and quota.
var actionableMessages = []string{
	"slow fdatasync",
	"apply request took too long",
	"leader failed to send out heartbeat on time; took too long, leader is overloaded likely from slow disk",
	"message exceeded backend quota; raising alarm",
}

// newZapLogger forwards etcd's log to logger. Since etcd reports each routine
// effect of a stop as an error, only fatal entries stay above the debug level,
// and each of actionableMessages once per minute.
func newZapLogger(logger *slog.Logger) *zap.Logger {
	limiters := map[string]*rate.Limiter{}
	for _, message := range actionableMessages {
		limiters[message] = rate.NewLimiter(rate.Every(time.Minute), 1)
	}
	return zap.New(slogCore{logger.With("component", "etcd"), limiters})
}

type slogCore struct {
	logger            *slog.Logger
	limitersByMessage map[string]*rate.Limiter
}

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level >= zapcore.WarnLevel:
		return slog.LevelDebug
	default:
		return slog.LevelDebug - 4
	}
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var attributes []any
	for key, value := range encoder.Fields {
		attributes = append(attributes, slog.Any(key, value))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.WarnLevel || c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...), c.limitersByMessage}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := convertLevel(entry.Level)
	if limiter := c.limitersByMessage[entry.Message]; limiter != nil && limiter.Allow() {
		level = max(level, slog.LevelWarn)
	}
	c.logger.Log(context.Background(), level, entry.Message, convertFields(fields)...)
	return nil
}

func (c slogCore) Sync() error {
	return nil
}

// addApplyHook returns a logger with which etcd calls beforeApply, on its apply goroutine, for each
// transaction of the Raft log. etcd has no such hook, but passes the request to a debug message.
func addApplyHook(logger *zap.Logger, beforeApply func(*etcdserverpb.TxnRequest)) *zap.Logger {
	return zap.New(zapcore.NewTee(logger.Core(), applyHookCore(beforeApply)))
}

type applyHookCore func(*etcdserverpb.TxnRequest)

func (c applyHookCore) Enabled(level zapcore.Level) bool  { return level == zapcore.DebugLevel }
func (c applyHookCore) With([]zapcore.Field) zapcore.Core { return c }
func (c applyHookCore) Sync() error                       { return nil }

func (c applyHookCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == "Apply" {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c applyHookCore) Write(_ zapcore.Entry, fields []zapcore.Field) error {
	for _, field := range fields {
		if request, _ := field.Interface.(*etcdserverpb.InternalRaftRequest); request.GetTxn() != nil {
			c(request.Txn)
		}
	}
	return nil
}
