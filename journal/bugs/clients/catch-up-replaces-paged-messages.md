# A catch-up replaces the messages being read

- **Found by:** A tester, a model.
- **How it showed:** 200 arriving messages pushed all visible ones out of the list.
- **Cause:** An incomplete view was reloaded by count, from the newest message.
- **Fix:** A reload extends to the oldest visible message. If that is more than 1,000 messages further, the list stays as it is
  and says so.
- **Cost:** A reload of a paged view reads up to 1,000 more messages.
- **Test:** `DashboardHistoryIT#aCatchUpKeepsTheMessagesThatAreBeingRead`.
