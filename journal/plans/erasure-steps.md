# Enable the erasures in the random histories

`ErasureSteps` exists, and no history calls it yet. Apply `erasure-steps.patch`, and delete both files. The counts in
[the decision](../decisions/attachment-holder-lists.md) were taken with that line.
