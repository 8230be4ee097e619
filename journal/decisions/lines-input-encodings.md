# `post --lines` decodes its input

- **Problem.** The command split bytes at LF. It posted UTF-16 garbled, and a file with CR line ends as one message, with exit code 0.
- **Rule.** The input is UTF-8, or UTF-16 with a byte-order mark. A line ends at LF, CRLF or CR. An undecodable line or a NUL character
  is an error that names the line; the earlier lines are posted, as before an oversized line.
- **Rejected, by reasoning.** `BufferedReader` has no bound on a line, cannot say whether a whole line is buffered, and discards decoded
  lines at an error. Guessing Windows-1252, or UTF-16 without a mark, can post wrong text, and a post cannot be withdrawn.
- **Cost.** Lines of arbitrary bytes need the HTTP route `/lines`, which is unchanged. The decoding time was not measured.
- **Test.** `LineBatcherTest`.
