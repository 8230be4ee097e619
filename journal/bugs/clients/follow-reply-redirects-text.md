# A late reply to Follow redirects the typed text

- **Found by:** A tester, a model.
- **How it showed:** Half of a sentence for a private channel was published in an open one.
- **Cause:** The selection changed in the continuation of the request, and the input kept its focus.
- **Fix:** Follow selects its channel in the user's event. Any change of the selection removes the focus from the input.
- **Cost:** A refused name stays selected, as not followed.
- **Test:** `DashboardPostingIT#aLateReplyToFollowKeepsTheSelectedChannel`.
