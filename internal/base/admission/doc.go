// Package admission bounds the memory of the requests in progress, on all ports of a
// process together, and decides which requests start. See journal/admission.md and journal/goodput.md.
//
// Invariants:
//   - A reservation competes only with those of its size class, so large requests
//     never delay small ones. Within a class, a Queue orders the waiters, and those with a lowered priority follow.
//   - A reservation above its class's capacity is granted when the class is empty,
//     so every request that passes CheckSize can run.
//   - A reservation holds nothing while it waits, and an owner of Budget.Work never
//     waits for Budget.Requests. So waiters cannot deadlock.
package admission
