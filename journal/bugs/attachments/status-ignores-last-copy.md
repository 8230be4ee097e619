# The status showed 0 on the device with the last copy of an attachment (fixed)

- **Found by:** Two testers (models), with `operator/erase_last_attachment_holder` and `operator/status_ignores_last_attachment_copy`.
- **Showed as:** Four devices were erased one at a time, each with 0 under `UNSAVED`, and a saved attachment was lost.
- **Cause:** Outside a retirement only unsaved own attachments made a channel unconfirmed.
- **Fix:** Every own or pinned file does, until a retirement has handed it over.
- **Cost:** Such a device always shows `?`, and `doctor` warns of it, as for an archive.
- **Test:** `AttachmentHandoverTest#channelIsUnconfirmedOnEachDeviceWithAnOwnOrPinnedFile`, and `last_copy` in the random histories.
