# A follower claimed `caughtUp` while its neighbor waited for a slow holder

- **Found by** a tester, a model: `order/indirect_follower_claims_caught_up`. The follower was `caughtUp` in 19 of 20 channels with at most 4 of 1,200 messages.
- **Cause.** The wait for a busy source suspended the timeouts only at its neighbor, and withdrew no earlier claim.
- **A second cause**, which the script ended too early to show: comparisons pause while other channels download, so after 48 s release 0.2.0's neighbor itself claimed 16 empty channels.
- **Fix.** A status names the awaited source's distance and message count (`SourceWait`). A backlog of any channel counts as a link's progress. Either wait withdraws a claim after 15 s.
- **A third cause**, found in a trace of all state changes: once the holder was current, it was its neighbor's seed, and the neighbor did not report its late offers. When they expired after 10 s, it also
  stopped expecting a backlog, 5 s before its report. Late offers of a seed are now reported too, no later than they expire.
- **What failed.** An earlier attempt also stopped counting a seed with expired offers, and failed `SlowAuthorTest`. Its own test dropped responses, which stalled the whole link, so the holder was rightly timed out.
- **Left open.** Two current devices that confirm each other ignore a third one's report.
- **Test.** `IndirectSourceTest`.
