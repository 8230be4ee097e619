# Input that meant something else, and the limits of the HTTP API

## Channel names (W14)

NFC and NFD spellings were two channels that both reported "caught up". Normalizing every name would cut devices off from
channels that release 0.1.0 created under other bytes, since the id is the name's hash and is signed into each message.
Refusing NFD would fail ordinary input from macOS. So a name that is followed exactly wins, and any other is normalized.

`identity/channels` cannot tell an old name from a newly typed one, so it is never normalized; the log and `doctor` warn.
Refusing all default-ignorable characters would have refused most joined emoji, which contain U+FE0F. Variants of
`identity/priorities` showed that an NFD name silently lost its priority, so those names are resolved like any other.

## `LastWriterWinsMap` (W11)

Its logical clock restarted at 0, so a write after an offline restart lost to the value that it replaced. Persisting the
clock fails with the store. Reissuing a write that loses its first merge lets a stale offline write beat a later one. The map
now uses the larger of the wall clock and the key's own clock plus one. A wrong clock can misorder concurrent writes, but
only of the keys that it wrote. No promise covers this state.

## Slow clients (U8) and stalled readers (S4)

A limit on connections let 512 idle sockets lock out `/healthz`. The limit now counts authorized requests in progress, and
the oldest other connection is closed for a new one.

Each stalled reader held two batches, and each payload kept its whole record alive. Making readers wait for a budget would
let stalled ones block the rest, so batches shrink instead, down to one message. With 480 stalled readers of 64 KiB messages,
the worst case, a real node had 43 MB unsent, 41 MB of heap and a peak RSS of 210 MB, and kept answering.

Allowing half-closes first lost pipelined responses: enabling reads after the end of the input fails in Netty's epoll
transport and closed the connection. It also hides a closed client, so a stream now probes with two keep-alives.

## A full outbox (U7)

It is 429 while posts are being saved, and 507 when the node is unlinked or has saved none for 10 s. On four real nodes,
2,500 posts of 64 KiB from 32 clients got 1,993 times 202, 507 times 429, and no other status.
