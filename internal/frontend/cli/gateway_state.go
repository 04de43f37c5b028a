package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable"
)

// listStateRoots returns the directories that may hold a gateway's state, best first.
func listStateRoots() (roots []string) {
	userDirectory := fmt.Sprint("regiondb-", os.Geteuid())
	if systemdDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":"); systemdDirectory != "" {
		roots = append(roots, systemdDirectory)
	}
	// Kubernetes restarts a container with a new file system, but keeps the pod's /dev/shm.
	if os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		roots = append(roots, filepath.Join("/dev/shm", userDirectory))
	}
	if stateHome := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(stateHome) {
		roots = append(roots, filepath.Join(stateHome, "regiondb"))
	}
	if home, err := os.UserHomeDir(); err == nil {
		roots = append(roots, filepath.Join(home, ".local", "state", "regiondb"))
	}
	// systemd's PrivateTmp empties /var/tmp at each restart, so it comes last.
	return append(roots, filepath.Join("/dev/shm", userDirectory), filepath.Join("/var/tmp", userDirectory))
}

// chooseStateDirectory returns the directory for port in the first root that is usable.
func chooseStateDirectory(roots []string, port int) (string, error) {
	var causes []error
	for _, root := range roots {
		err := createOwnDirectory(root)
		if err == nil {
			return filepath.Join(root, fmt.Sprint("gateway-", port)), nil
		}
		causes = append(causes, err)
	}
	return "", fmt.Errorf("no default state directory is usable; pass --state-dir: %w", errors.Join(causes...))
}

// hostEnvironment holds what decides how long a default state directory lasts.
type hostEnvironment struct {
	// configuredRoot is the first directory of $STATE_DIRECTORY, or empty.
	configuredRoot            string
	isContainer, isKubernetes bool
	// isMainProcess is set if a container ends with this process.
	isMainProcess bool
}

func getHostEnvironment() (host hostEnvironment) {
	hasFile := func(path string) bool { return unix.Access(path, unix.F_OK) == nil }
	host.configuredRoot, _, _ = strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	host.isKubernetes = os.Getenv("KUBERNETES_SERVICE_HOST") != ""
	host.isMainProcess = os.Getpid() == 1 || os.Getppid() == 1 && (hasFile("/sbin/docker-init") || hasFile("/run/podman-init"))
	host.isContainer = host.isMainProcess || hasFile("/.dockerenv") || hasFile("/run/.containerenv")
	return host
}

// getStateLifetime judges a directory of chooseStateDirectory. A caller on loopback ends with the machine, the pod or a container
// that it shares with the gateway. The caller of a container's main process runs outside it.
func (h hostEnvironment) getStateLifetime(directory string) bigtable.StateLifetime {
	switch {
	case h.configuredRoot != "" && filepath.Dir(directory) == filepath.Clean(h.configuredRoot):
		return bigtable.StateOutlivesAllCallers
	case h.isMainProcess && !h.isKubernetes:
		return bigtable.StateOutlivesNoCaller
	case h.isContainer || h.isKubernetes || strings.HasPrefix(directory, "/dev/shm/"):
		return bigtable.StateOutlivesLoopbackCallers
	default:
		return bigtable.StateOutlivesAllCallers
	}
}

// createOwnDirectory refuses a directory or link that another user has created at path.
func createOwnDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	// For DynamicUser, systemd makes the path a link that root owns.
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && owner != 0 {
		return fmt.Errorf("%s has owner %d, expected %d", path, owner, os.Geteuid())
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("write to %s: %w", path, err)
	}
	return nil
}
