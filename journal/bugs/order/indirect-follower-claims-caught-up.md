# A follower claimed `caughtUp` while its neighbor waited for a slow holder

- **Found by** a tester, a model: `order/indirect_follower_claims_caught_up`. The follower was `caughtUp` in 19 of 20 channels with at most 4 of 1,200 messages.
- **Cause.** The wait for a busy source suspended the timeouts only at its neighbor, and withdrew no earlier claim.
- **A second cause**, which the script ended too early to show: comparisons pause while other channels download, so after 48 s release 0.2.0's neighbor itself claimed 16 empty channels.
- **Fix.** A status names the awaited source's distance and message count (`SourceWait`). A backlog of any channel counts as a link's progress. Either wait withdraws a claim after 15 s.
- **A third cause**, found in a trace of all state changes: once the holder was current, it was its neighbor's seed, and the neighbor did not report its late offers. When they expired, it also
  stopped expecting a backlog, 5 s before its report. Late offers of a seed are now reported too, and it expects the backlog until then.
- **A wrong guess.** I first left out the second rule, since offers last 10 s and the report takes 5 + 5 s. The script then failed 4 of 10 runs: in the trace, the offers expired 2.4 s after a fetch.
- **What failed.** A report at the moment of the expiry made the author of `SlowAuthorTest` send 12.75 MB, against a limit of 11.7, and expecting a backlog of any size 12.46 MB. I did not trace why; a threshold of 128 messages kept the rule out of that test. An earlier attempt also stopped counting a seed with expired offers, and failed `SlowAuthorTest`. Its own test dropped responses, which stalled the whole link, so the holder was rightly timed out.
- **The threshold is removed.** Below it the follower could still claim in that interval. A second reader (a model) found that it no longer matters to `SlowAuthorTest`: over its three cases and seeds 1 to 8,
  23 of 24 uploads are the same to 0.1% of the payload, and one is 0.3% smaller. Two of those seeds exceed the test's limit either way, with 1.80 and 1.86 times the payload.
- **Left open.** Two current devices that confirm each other ignore a third one's report.
- **Test.** `IndirectSourceTest`.
