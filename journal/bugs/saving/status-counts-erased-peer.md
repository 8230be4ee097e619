# `baltic status` counted the copy of an erased peer

Found by the operator tester, a model, with `operator/status_counts_erased_peer`. A script erased four holders one at a time, each with 0 under `UNSAVED`.
The last one still showed 0 after its only peer had been killed and erased, and the saved post was lost.

**Cause.** `CopyTracker` took the last status of each peer that was not suspected. A peer is suspected 3.2 s after its last frame, and up to 19.2 s on an idle link.

**Fix.** `baltic status` calls `GET /v1/status?probe=true`. `CopyProbe` starts a comparison of statements with each peer that has a copy, and counts the copy once that peer answers.
Release 0.2.0 answers such comparisons too. Any frame since the start of the command was rejected as evidence: it may have waited in a queue. A node of an earlier release refuses the parameter, and its rows show `?`.

**Cost.** One round trip for each channel and peer with a copy, only for that command; 5 s if no such peer answers. A plain `GET /v1/status` sends nothing.
A completed handover is not probed: three members have acknowledged it, and none of them counts the retiring device as a copy.

**Test.** `CopyProbeTest.deadLinksConfirmNoCopy`.
