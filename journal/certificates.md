# Certificates: reload and renewal

**Decision.** A node reads its certificate files every 2 s and on `SIGHUP`, and uses a valid new pair for new connections. `certs create` renews a certificate with its old key. A change of `ca.crt` needs a restart.

## Problem

In 0.2.0 all nodes shared one certificate that expired without a sign, and replacing it needed a restart of each.

## Options

| Option | Outcome |
| --- | --- |
| Watch the files with inotify | Not built. Secret volumes swap a symbolic link above the files, and reading three small files every 2 s covers every way of replacing them. |
| Renew with a new key | Not built. Two files cannot be replaced atomically, and etcd reads both at each handshake. With the old key a renewal is one rename. |
| Reload the authority too | Not built. etcd reads it only at its start, so the node's ports would disagree about whom they trust. A renewed authority keeps its key and name, so nodes can restart one at a time. |

The expiry that a node reports is the earliest in its chain, since an expired intermediate stops connections just the same.

The plaintext console compares the `Host` header exactly. Accepting any name whose first label is the machine's was considered and dropped: anyone can register such a name.

## Revocation

A node refuses the public keys of the certificates in `revoked.crt`, at each request.

| Option | Outcome |
| --- | --- |
| An X.509 revocation list | Not built. Authorities from 0.2.0 may not sign one, and a serial number would miss the certificate's earlier renewals, which have the same key. |
| A list in the metastore | Not built. The holder of the leaked admin key could change it, or revoke the replacement first. |
| A check in the TLS handshake | Not built. An open connection would keep its rights for as long as it lasts. |
