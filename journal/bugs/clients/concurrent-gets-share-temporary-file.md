# `attachment get` exited with 0 and another file's content

- **Found by** a model, in a code review; `clients/concurrent_gets_share_temporary_file` showed it in 4 of 4 runs.
- **Cause.** The temporary file was named after the process id, which is 1 in every container, and was opened without `CREATE_NEW`.
- **Fix.** A random name and `CREATE_NEW`.
- **Elsewhere.** The rename replaced a file that had appeared during the download, so the command checks again just before it. The command also had its own
  read timeout, which ignored the node's progress; it now leaves the timeout to the node. That [caused a hang](frozen-node-hangs-attachment-get.md).
- **Test.** `AttachmentGetCommandTest`.
