# A follower claimed `caughtUp` while its neighbor waited for a slow holder

- **Found by** a tester, a model: `order/indirect_follower_claims_caught_up`. The follower was `caughtUp` in 19 of 20 channels with at most 4 of 1,200 messages.
- **Cause.** The wait for a busy source suspended the timeouts only at its neighbor, and withdrew no earlier claim.
- **A second cause**, which the script ended too early to show: comparisons pause while other channels download, so after 48 s release 0.2.0's neighbor itself claimed 16 empty channels.
- **Fix.** A status names the awaited source's distance and message count (`SourceWait`). A backlog of any channel counts as a link's progress. Either wait withdraws a claim after 15 s.
- **Left open.** The script [still fails in some runs](../../plans/indirect-source.md). Two current devices that confirm each other ignore a third one's report.
- **Test.** `IndirectSourceTest`.
