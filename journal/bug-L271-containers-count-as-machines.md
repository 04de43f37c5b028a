# L271: containers on one host counted as three machines

Status: fixed.

- **Found by:** a model's audit, by reading.
- **Symptom:** `--machine-id` defaults to the host name, which each container has its own of. All three copies of a write could be on one host.
- **Fix:** A server without the flag registers its kernel's boot id, and takes the machine id of any other server with that boot id. Registrations with one boot id conflict on one of 256 keys, so concurrent ones agree. Everything else, nodes of release 0.5.0 included, still reads only the machine id.
- **Rejected:** The boot id as the machine id changes at each reboot, is unreadable in `status`, and separates a server from one of 0.5.0 on the same host. A key for each boot id could never be deleted. Comparing both ids in placement would change about 20 call sites, and 0.5.0 would ignore it.
- **Limits:** A server of 0.5.0 registers no boot id. A container that moves to another host keeps its name as the id there, so both hosts count as one until its former neighbors restart. Sandboxes and virtual machines have their own boot ids, and need the flag.
- **Tests:** `TestServersOnOneKernelShareAMachineID`, `TestConcurrentRegistrationsShareAMachineID`, and a mutant.
