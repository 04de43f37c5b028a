// Command volatiledisk MOUNT_POINT BACKING_FILE serves MOUNT_POINT/disk through FUSE, as a device with a volatile write cache.
// The line "cut" on standard input fails all I/O and reverts a random subset of the sectors written since the last fsync.
// The line "restore" resumes I/O. Each command is answered by one line.
// An fsync takes the duration in the file BACKING_FILE.latency, and at least 3 ms.
package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const diskBytes = 8 << 30

// sectorBytes is the unit of an atomic write. The environment variable SECTOR_BYTES sets it.
var sectorBytes, _ = strconv.Atoi(cmp.Or(os.Getenv("SECTOR_BYTES"), "512"))

type undoRecord struct {
	offset int64
	data   []byte
}

var byteOrder = binary.LittleEndian

func encodeAttributes(inode uint64) []byte {
	attributes, mode := make([]byte, 88), uint32(syscall.S_IFDIR|0o755)
	if inode == 2 {
		mode = syscall.S_IFREG | 0o644
		byteOrder.PutUint64(attributes[8:], diskBytes)
	}
	byteOrder.PutUint64(attributes, inode)
	byteOrder.PutUint32(attributes[60:], mode)
	byteOrder.PutUint32(attributes[64:], 1)
	return attributes
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	backing, err := os.Create(os.Args[2])
	requireSuccess(err)
	requireSuccess(backing.Truncate(diskBytes))
	descriptor, err := syscall.Open("/dev/fuse", syscall.O_RDWR, 0)
	requireSuccess(err)
	requireSuccess(syscall.Mount("volatiledisk", os.Args[1], "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", descriptor)))
	var mutex sync.Mutex
	var undoLog []undoRecord
	isCut := false
	go func() {
		fmt.Println("ready")
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			mutex.Lock()
			isCut = lines.Text() == "cut"
			revertedCount, probability := 0, []float64{0.9, 0.5, 0.1}[rand.IntN(3)]
			for index := len(undoLog) - 1; index >= 0 && isCut; index-- {
				for start, record := 0, undoLog[index]; start < len(record.data); start += sectorBytes {
					if rand.Float64() < probability {
						_, _ = backing.WriteAt(record.data[start:min(start+sectorBytes, len(record.data))], record.offset+int64(start))
						revertedCount++
					}
				}
			}
			undoLog = nil
			mutex.Unlock()
			fmt.Println(revertedCount)
		}
		os.Exit(0)
	}()
	for buffer := make([]byte, 2<<20); ; {
		if _, err := syscall.Read(descriptor, buffer); err == syscall.ENODEV {
			return
		} else if err != nil {
			continue
		}
		opcode, inode, body := byteOrder.Uint32(buffer[4:]), byteOrder.Uint64(buffer[16:]), buffer[40:]
		var reply []byte
		var errorNumber syscall.Errno
		if opcode == 20 {
			text, _ := os.ReadFile(os.Args[2] + ".latency")
			latency, _ := time.ParseDuration(strings.TrimSpace(string(text)))
			time.Sleep(max(latency, 3*time.Millisecond)) // A cut during this time finds unsynced sectors.
		}
		mutex.Lock()
		switch opcode {
		case 26: // INIT
			reply = make([]byte, 64)
			byteOrder.PutUint32(reply, 7)
			byteOrder.PutUint32(reply[4:], 31)
			byteOrder.PutUint32(reply[12:], 1<<5)
			byteOrder.PutUint32(reply[20:], 128<<10)
		case 1: // LOOKUP
			reply = append(make([]byte, 40), encodeAttributes(2)...)
			reply[0], reply[17], reply[25] = 2, 100, 100
		case 3, 4: // GETATTR, SETATTR
			reply = append(make([]byte, 16), encodeAttributes(inode)...)
			reply[1] = 100
		case 14: // OPEN with FOPEN_DIRECT_IO
			reply = make([]byte, 16)
			reply[8] = 1
		case 17: // STATFS
			reply = make([]byte, 80)
		case 15, 16, 20: // READ, WRITE, FSYNC
			offset, length := int64(byteOrder.Uint64(body[8:])), byteOrder.Uint32(body[16:])
			if isCut {
				errorNumber = syscall.EIO
			} else if opcode == 20 {
				undoLog = nil
			} else {
				reply = make([]byte, length)
				_, _ = backing.ReadAt(reply, offset)
				if opcode == 16 {
					undoLog = append(undoLog, undoRecord{offset, reply})
					_, _ = backing.WriteAt(body[40:40+length], offset)
					reply = byteOrder.AppendUint64(nil, uint64(length))
				}
			}
		case 18, 25: // RELEASE, FLUSH
		case 2, 42, 36: // FORGET, BATCH_FORGET and INTERRUPT have no reply.
			mutex.Unlock()
			continue
		default:
			errorNumber = syscall.ENOSYS
		}
		mutex.Unlock()
		header := byteOrder.AppendUint32(byteOrder.AppendUint32(nil, uint32(16+len(reply))), uint32(-int32(errorNumber)))
		_, _ = syscall.Write(descriptor, append(append(header, buffer[8:16]...), reply...))
	}
}
