# Plan: the open wrong answers

`docs/known-issues.md` lists three, which were confirmed after the last changes of code: two seeds of the histories with budgets, and a cursor that survives the loss of a store.
The other plans in this directory that name a patch have their fixes. Apply those first, and run the full suites and new histories.

Smaller faults that [a first app](../measurements/app-from-the-docs.md) found: the error after an eviction blames retention, and `Authority`, which `approveRequest` needs, is not listed as stable.
`SocketTransportTest.releasesDescriptors…` failed once with NIO on a loaded machine, and was not traced.
An attachment's holder without the channel's log prunes by the newest policy that its neighbors have. No check has tried that with a stale neighbor after an extension.
Seed 2000093500062 is an uncorrected error of the model: an author's revocation ends the evidence of its backlog. The extended fault seed 124160 passes partly by timing.
[The uplink's estimate](../decisions/live-message-cost.md#the-sync-interval-was-reverted) can stay low after a shortage of CPU time, and that blocks a gain in disk writes.
