# An open channel imitates a private one's label

- **Found by:** A tester, a model.
- **How it showed:** Following "hr (private)" opened an open channel with the same heading.
- **Cause:** Privacy was shown as text, which is a valid name.
- **Fix:** Privacy is a badge, an open channel says that it is open, and the form refuses a name with "(private)".
- **Cost:** Such an open channel must be followed through the API or the command.
- **Test:** `DashboardPostingIT#noOpenChannelLooksPrivate`.
