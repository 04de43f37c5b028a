package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// jvmFlags are those with which bin/hbase starts Java 17.
var jvmFlags = []string{
	"-Djava.net.preferIPv4Stack=true",
	"-Dorg.apache.hbase.thirdparty.io.netty.tryReflectionSetAccessible=true",
	"--add-modules=jdk.unsupported",
	"--add-opens=java.base/java.io=ALL-UNNAMED",
	"--add-opens=java.base/java.nio=ALL-UNNAMED",
	"--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
	"--add-opens=java.base/java.lang=ALL-UNNAMED",
	"--add-opens=java.base/java.lang.reflect=ALL-UNNAMED",
	"--add-opens=java.base/jdk.internal.ref=ALL-UNNAMED",
	"--add-opens=java.base/java.util=ALL-UNNAMED",
	"--add-opens=java.base/java.util.concurrent=ALL-UNNAMED",
	"--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
	"--add-exports=java.base/sun.net.dns=ALL-UNNAMED",
	"--add-exports=java.base/sun.net.util=ALL-UNNAMED",
	"--add-exports=java.security.jgss/sun.security.krb5=ALL-UNNAMED",
}

// process is a JVM that can be started again after it has exited.
type process struct {
	name string
	// directory holds its data, and the file directory+".log" its output.
	directory   string
	environment []string
	arguments   []string

	mutex   sync.Mutex
	command *exec.Cmd
	// exited is closed when command has exited.
	exited chan struct{}
	// exitedCPUSeconds sums the incarnations that have exited.
	exitedCPUSeconds float64
}

func (p *process) getLogPath() string { return p.directory + ".log" }

// newCommand returns a command that ends with this program, however that ends.
func (p *process) newCommand(extraArguments ...string) *exec.Cmd {
	command := exec.Command("java", slices.Concat(jvmFlags, p.arguments, extraArguments)...)
	command.Env = append(os.Environ(), p.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

func (p *process) startJVM() error {
	if err := os.MkdirAll(filepath.Dir(p.directory), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(p.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command, exited := p.newCommand(), make(chan struct{})
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.command, p.exited = command, exited
	go func() {
		_ = command.Wait() // the log has the cause of an exit
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.exitedCPUSeconds += (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
		p.command = nil
		close(exited)
	}()
	return nil
}

func (p *process) isRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.command != nil
}

// sendSignal does nothing if the process is not running.
func (p *process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command == nil {
		return nil
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) waitForExit() {
	p.mutex.Lock()
	exited := p.exited
	p.mutex.Unlock()
	if exited != nil {
		<-exited
	}
}

// getUsage returns the CPU time of all incarnations, and the resident memory.
func (p *process) getUsage() (cpuSeconds, rssBytes float64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command == nil {
		return p.exitedCPUSeconds, 0, nil
	}
	entry, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := entry.Stat()
	return p.exitedCPUSeconds + stat.CPUTime(), float64(stat.ResidentMemory()), err
}

func signalProcesses(processes []*process, signal syscall.Signal) (err error) {
	for _, p := range processes {
		err = errors.Join(err, p.sendSignal(signal))
	}
	return err
}

func killProcesses(processes []*process) error {
	if err := signalProcesses(processes, syscall.SIGKILL); err != nil {
		return err
	}
	for _, p := range processes {
		p.waitForExit()
	}
	return nil
}

func startProcesses(processes ...*process) error {
	for _, p := range processes {
		if err := p.startJVM(); err != nil {
			return err
		}
	}
	return nil
}
