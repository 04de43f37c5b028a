# L2761: after the switch from HBase, an `AsyncConnection` went on writing to HBase

Status: fixed.

- **Found by:** an independent model tester. Release 0.6.0 has the same procedure.
- **Symptom:** An application with the manual's five settings called `ConnectionFactory.createAsyncConnection`. Its 100 puts were acknowledged, and all were in HBase, while its `Connection` used regiondb.
- **Cause:** `hbase.client.connection.impl` selects only the synchronous connection.
- **Fix:** A sixth setting names `RefusingRegistry`. Each of HBase's own connections asks its registry for the cluster first, and the adapter's asks none, so every connection that would reach HBase fails with the remedy. "Check first" lists the asynchronous API.
- **Rejected:** Google's asynchronous connection does not load on HBase 2.6.4, and adapting it would be a new client to test. A refusing `hbase.client.async.connection.impl` is consulted only after ZooKeeper has answered, so it would name nothing once HBase is gone.
- **Cost:** Such an application must use `Connection`. One that also needs HBase unsets the setting for that connection. An installation that has already switched must add the setting.
- **Test:** `DocumentedSettingsTest` takes the settings from the manual. `check-migration` runs the jobs with them.
