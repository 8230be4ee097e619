# A recovered post is shown as saved

- **Found by:** A tester, a model.
- **How it showed:** In a deployment of two, a post that came back from the peer was labelled "saved".
- **Cause:** Every own message outside the outbox counted as saved.
- **Fix:** The page asks for each own message's state.
- **Cost:** One request for each own message that it lists.
- **Test:** `DashboardHistoryIT#aRecoveredPostIsNotShownAsSaved`.
