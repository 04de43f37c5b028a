# L271: containers on one host counted as three machines

Status: unfixable for virtual machines and racks. It is fixed for containers.

- **Found by:** a model's audit, by reading.
- **Symptom:** `--machine-id` defaults to the host name, which each container has its own of. All three copies of a write could be on one host.
- **Fix:** A server without the flag registers its kernel's boot id, and takes the machine id of any other server with that boot id. Registrations with one boot id conflict on one of 256 keys, so concurrent ones agree. Everything else, nodes of release 0.5.0 included, still reads only the machine id.
- **Rejected:** The boot id as the machine id changes at each reboot, is unreadable in `status`, and separates a server from one of 0.5.0 on the same host. A key for each boot id could never be deleted. Comparing both ids in placement would change about 20 call sites, and 0.5.0 would ignore it.
- **Limits:** A server of 0.5.0 registers no boot id. A container that moves to another host keeps its name as the id there, so both hosts count as one until its former neighbors restart. Sandboxes and virtual machines have their own boot ids, and need the flag.
- **Tests:** `TestServersOnOneKernelShareAMachineID`, `TestConcurrentRegistrationsShareAMachineID`, and a mutant.

## No fix exists for the rest

**Symptom.** Three servers without `--machine-id` are guests of one host, or servers without `--rack` share a rack. Its loss takes every copy of some regions: 20 of 240 rows in the test.

**Proof.** A hypervisor chooses all that its guests see, and can move a running guest. So three guests of one host and three guests of three hosts can have the same inputs, and get the same copies. Among six servers, any three that hold a region can be those of one host. Refusing every guest without the flag would stop each cluster in a public cloud, whose operator cannot name the hosts either, and would pass each guest's own name. A process has no input about its rack.

**Test.** `TestLossOfOneHostOfVirtualMachinesLosesNoWrite` is expected to fail.
