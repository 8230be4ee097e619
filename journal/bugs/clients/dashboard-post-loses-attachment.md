# A dashboard post lost its attachment

- **Found by** a tester, a model, in Chromium.
- **How it showed:** A caption joined the reference, so readers saw raw text. A post during an upload went without the file. An eleventh reference stayed raw text.
- **Cause:** The reference was appended to the input when the upload ended, and a message listed ten attachments.
- **Fix:** Files are listed beside the input, and belong to the post that is submitted next. It waits for them, with their progress, and returns to the input if one fails. Every reference is listed; the first ten are fetched without a click.
- **Cost:** An upload that a reload interrupts must be attached again.
- **Test:** `DashboardTransferIT`
