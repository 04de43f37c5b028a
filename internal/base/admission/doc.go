// Package admission bounds the memory of the requests in progress, on all ports
// of a process together. See journal/admission.md.
//
// Invariants:
//   - A reservation competes only with those of its size class, so large requests
//     never delay small ones. Within a class, waiters are served in arrival order.
//   - A reservation above its class's capacity is granted when the class is empty,
//     so every request that passes CheckSize can run.
//   - A reservation holds nothing while it waits, and an owner of Budget.Work never
//     waits for Budget.Requests. So waiters cannot deadlock.
package admission
