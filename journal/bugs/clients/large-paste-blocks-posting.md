# A large paste stops all posts of a tab

- **Found by:** A tester, a model.
- **How it showed:** After a paste of 3 MB, no post reached the node, even after a reload.
- **Cause:** The text exceeded the tab's storage, and the exception left the one queue locked.
- **Fix:** The size is checked before queuing, a failed write to the storage is tolerated, and each channel is sent on its own.
- **Cost:** Posts to different channels may be stored in another order than they were typed.
- **Test:** `DashboardPostingIT#aLargePasteOrAFailingChannelBlocksNoOtherPost`.
