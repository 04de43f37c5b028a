# One place authorizes every call

**Decision.** The client port calls `authorizeCall` before every handler. A table says what each method needs, and a method that it omits needs an admin certificate. For a client certificate, it decodes only the request's target.

## The problem

The right was checked where the region was found, which is late. Four bugs came from what preceded it: a wait of 1 s with a queue slot ([V2002](bug-V2002-revoked-client-blocks-scans.md)), the compilation of a plan ([V2003](bug-V2003-select-compiled-before-authorization.md)), a statistic ([V2004](bug-V2004-refused-client-reports-overload.md)) and a name in the refusal ([V2005](bug-V2005-refusal-names-hidden-tables.md)). Reading found two more: `LoadRoutes` waited for any version that its caller named, and a revoked client's large frames reserved memory.

## Options

| Option | Why not, or why |
| --- | --- |
| Move the check up in each handler | The next method can forget it, as Select did. |
| Close a revoked client's connections | It leaves the clients without a grant, and the client gets no reason. |
| Authorize each entry of a batch at the port | It walks the batch twice. Every client sends one table in a batch, so the first entry decides there, and `admitRequest` still checks each entry. |
| One table at the port | Chosen. It replaces `limitRate` around each handler, and the checks in `awaitRegion`, the transfers and `getCounters`. |

A table that the server's catalog lacks has no grants to consult. A client certificate used to wait for the catalog there. It now gets a retryable refusal at once, which costs a back-off only just after a table with grants has appeared, as by an undrop.

Refused calls are charged to their client. A revoked certificate has an account of its own: the first draft charged its name, which would have let it use up the limit of its replacement.

## What remains

A client without a grant can send large frames, because the target is in the payload. The limits on slow transfers apply to those.

## Cost

A client certificate's target is decoded and looked up once more in each call. Other identities pay one array lookup.
