# The dashboard says that messages have not arrived when they have

- **How it showed:** After a scroll during a catch-up, a gap still counted 19,303 missing messages. It was seen once.
- **Cause:** A reload reads at most about 1,050 messages to find the one in view. Beyond that the view keeps its old list, with that list's labels.
- **Fix:** Such a view says that the messages are not listed, and marks no preview. Its notice already leads to the live messages.
- **Rejected:** Reading the whole gap, which would put all its messages into the page.
- **Test:** `DashboardHistoryIT.aFilledGapThatIsTooLongToListIsNotShownAsMissing`, whose page during the catch-up is simulated.
