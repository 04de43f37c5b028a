// Command delaydevice DELAY creates the TUN device delay0, which returns each packet after DELAY, in order.
package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	delay, err := time.ParseDuration(os.Args[1])
	requireSuccess(err)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	requireSuccess(err)
	request, _ := unix.NewIfreq("delay0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireSuccess(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 100000)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = unix.Write(descriptor, next.data)
		}
	}()
	for buffer := make([]byte, 65536); ; {
		if byteCount, err := unix.Read(descriptor, buffer); err == nil {
			packets <- packet{append([]byte(nil), buffer[:byteCount]...), time.Now().Add(delay)}
		}
	}
}
