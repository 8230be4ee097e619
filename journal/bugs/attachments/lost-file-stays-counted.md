# A holder without one of its files stayed counted (fixed)

- **Found by:** A model as a tester, with `operator/lost_attachment_file_stays_counted`.
- **Showed as:** The author reported `saved` with a linked holder that lacked the file.
- **Cause:** A link probes two of the shared lists, and the holder never compared its lists with its files.
- **Fix:** It compares them at its start, and sends `MISSING` on each link to a member of such a list. A member with a later list answers with that.
- **Cost:** One frame for each lost file and link, until the holder has the file or a list without itself.
- **Test:** `AttachmentReturnTest#holderReportsTheLostFileOfAnOlderAttachment`.
