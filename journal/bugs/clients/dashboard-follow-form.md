# The dashboard hid the effects of a limit

- **Found by** a tester, a model, in Chromium.
- **How it showed:** No warning preceded a limit, a limit of 0 looked like none, and unsaved posts had no cause. A refused limit had an error in bytes, and the corrected form followed as `normal`. A held Enter key confirmed Unfollow, and the name `..` gave "no such path".
- **Cause:** The page read neither `limited` nor `limitedPeerCount`, and restored only the name after a refusal. Key repeats are clicks. Browsers remove `..` from a path.
- **Fix:** It shows both fields and a warning, checks the limit and the name before the request, restores the whole form, and ignores repeats of Enter.
- **Test:** `DashboardChannelIT`
