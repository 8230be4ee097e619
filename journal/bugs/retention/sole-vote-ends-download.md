# One peer's floor ended a download from a holder

- **Found by:** The retention tester, a model, as the rest of [`pruned_floor_hides_download`](pruned-floor-hides-download.md).
- **How it showed:** A follower got a gap in place of a backlog that a holder was still sending.
- **Cause:** The holder's vote waited behind its ranges until the poll had timed out. With that vote the floor would have lost.
- **Fix:** A sole vote for a pruned floor is polled again while a peer without an answer offers that message. The offer expires after 10 s without progress.
- **Cost:** The gap comes that much later if the holder has failed. A holder that is too slow to keep its offer still loses: at 50 kbit/s, the script `pruned_floor_hides_download` still ends with a reported gap. The fix is shown only in virtual time.
- **Test:** `HistoryFetchTest#takesFloorOfOnePeerDuringDownloadOnlyIfSourceHasFailed`.
