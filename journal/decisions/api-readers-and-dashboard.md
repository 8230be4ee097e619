# Readers that starved the API, and the dashboard's view

## Readers

Beside 16 busy readers a new connection waited 12 s, and beside 300 stalled ones 22 s. Netty's event loop runs tasks for
up to a second before it polls its sockets. A stream's batches are tasks that never run out, so each accept, read and
response took one such second.

| Option | Outcome |
| --- | --- |
| Encode on other threads | Not built: the writes remain tasks, and 300 encoding threads would compete with the protocol. |
| One batch of every stream between polls | Not built: the wait grows with the streams, up to 32 MB for each step. |
| One batch between polls, in turn | Chosen. |

Real processes on four reserved cores, a channel of 30 MB, three alternating runs:

| | d823aec | Now |
| --- | --- | --- |
| `/healthz` beside 16 readers: the slowest of five | 12.1, 11.6, 9.9 s | 20, 49, 17 ms |
| One reader, the whole channel | 133, 181, 146 ms | 198, 144, 160 ms |
| `/healthz` and a post beside 300 stalled readers | Not run here | 0.4, 0.4, 0.4 s |

## Dashboard

- It opened at the top, because the list was scrolled while it was still hidden. Whether it follows new messages is now
  state, which only the user changes.
- Older pages were appended once, so a page from during a catch-up kept its hole. An incomplete view is read again from
  the newest message, and a jump in an author's sequence numbers is marked.
- The input was cleared when the node answered, so fast typing joined two posts. It is now cleared at once, into a queue
  whose posts keep their idempotency keys until their outcome is known.

The browser test needs a slow catch-up without root. It stops the only source for 400 ms after each 10 ms.
