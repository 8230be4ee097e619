# The documented alert matched each on-demand channel

Found by a model that read docs/operations.md at 3c98c371.

**Cause.** The alert excepts channels by `baltic_channel_paused`, which was 0 on demand, although such a channel is never `caughtUp`.

**Fix.** The gauge is 1 for each channel that is not fetched, so existing alert rules become right.

**Cost.** The gauge does not tell the two priorities apart. The status does.

**Test.** `OnDemandMetricsTest`.
