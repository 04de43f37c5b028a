# H92: `changes --follow` never loaded a renewed certificate

Status: fixed.

- **Found by:** model review of the code, confirmed by the test.
- **Symptom:** A running command kept its first certificate, which servers refuse after its expiry.
- **Cause:** Only `replicate` and `backup --follow` read the files again.
- **Fix:** The code that connects every client command does so, and `verify --cluster` too. `bench` does not.
- **Test:** `TestConsumerLoadsANewCertificate`.
- **Cost:** A command that runs for over 2 s warns on standard error if its certificate expires within 30 days.
