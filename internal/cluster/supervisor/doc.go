// Package supervisor has the operating system's part of lease.Supervise. It needs
// Linux; elsewhere a server runs without a supervisor.
//
// Linux frees a process's memory before it closes its sockets or reports its exit,
// which takes 1.5 s for 8 GiB. So the serving process starts two children:
//
//   - The supervisor shares one page with it. A robust futex in that page wakes the
//     supervisor when the first threads exit.
//   - The memory holder shares its address space and only waits for its exit. The
//     sockets therefore close at once, and the holder frees the memory afterwards.
//
// The loss of either costs only time. See journal/supervisor.md.
package supervisor
