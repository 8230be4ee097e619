# Running on Android 10

## Problem

Only the protocol and the store were checked, and against API 34. A node started on Android 10's runtime (ART) only with
five APIs added to the boot class path.

## The signature

Neither `gummy-bears-api-29`, `gummy-bears-api-28` nor `android-api-level-29` resolved from our Maven mirror.
`gummy-bears-api-26` did. It also rejects `String.strip`, `String.repeat` and `Optional.isEmpty`; replacing those few calls
was cheaper than maintaining a signature of our own. `trim` does not remove non-ASCII white space, as `strip` did.
`java.lang.Record` is exempt because D8 converts records, and `CRC32C` in the store because it has a fallback.

Wrong guess: that Conscrypt 2.9.0 has an Android build. The newest that resolves is 2.7.0, so `scripts/check_android.py` runs
ART with the Linux build of 2.7.0. R8's `TraceReferences --check` finds no reference of the four modules missing from the
Android archives of Conscrypt and zstd-jni.

## Read buffers

The first run without added APIs was correct, but a catch-up on 36,000 messages cost 18 s of CPU, against 3 s on the JVM. The
garbage collector's thread took over 6 s. The most frequent stack sample of the protocol thread was the allocation of a 64 KiB
read buffer. `ReusedReadBuffer` kept one buffer, which suits epoll. Netty's NIO channel reads all packets of a turn before it
delivers any, so every read but the first found the buffer in use.

Real processes on loopback, on 32 shared cores with a load of 26 to 69. Each pooled variant alternated with the single buffer.

| Variant | Time, s | CPU, s | Peak RSS, MiB |
| --- | --- | --- | --- |
| One buffer, 64 reads in a turn | 10.7, 10.4, 9.1 | 15.5, 15.4, 16.7 | 71 to 76 |
| The same with `-XX:HeapMinFree=8m -XX:HeapMaxFree=32m`, which an app cannot set | 7.2 | 11.8 | 85 |
| 16 buffers, 16 reads (commit 1a9a64f) | 18.0, 17.4, 19.8 | 12.0, 11.8, 12.3 | 68 to 72 |
| **64 buffers, 64 reads** | 5.8, 5.2, 4.8 | 7.8, 7.2, 7.9 | 80 to 84 |

Sixteen buffers were meant to bound the pool at 1 MiB, and doubled the time: `UdpSocket` pauses for 2 ms after a turn of
fewer than 32 packets, so it paused after every turn. The chosen pool grows on demand to 4 MiB for each event loop. Epoll still
has one buffer. macOS and Windows use NIO too, and were not measured.

The table-driven CRC-32C was the next largest cost in our own code in the samples. It was left as it is.

## mDNS

In one run outside the script, a node on ART and one on the JVM, without contacts, found each other by mDNS in a private
network namespace. The ART node had read the other's ten messages 8.5 s after its launch.

## A shrunk build

An app's release build runs R8, which refused the library for 30 missing optional classes, and then removed fields that Netty and
protobuf find by name. The rules name each missing package; `-dontwarn **` would hide an app's own errors. Netty is kept whole,
because its reflection is spread over many classes. The first run of a private channel on ART failed: `Cipher.getInstance` chose the
platform's Bouncy Castle, which Android refuses for AES-GCM. Private channels now name Conscrypt.

## Conscrypt's Android classes

The earlier runs used Conscrypt's desktop classes, on the guess that the Android ones need a phone. They need only three framework
members (`Build.VERSION.SDK_INT`, `Log.w` and `SystemClock.elapsedRealtime`), which `scripts/android/framework` supplies, and they
accept the Linux build of the same version's native library. The archive's own library needs Android's C library and was not run.
The whole check passes with them.

A review had found that these classes use reflection for each packet's `GCMParameterSpec`. Encrypting 1,400 bytes on ART, four
alternating runs of 50,000 packets each:

| Nonce | ns for each packet |
| --- | --- |
| `GCMParameterSpec` | 4,185 to 4,822 |
| `IvParameterSpec`, which skips two of the three lookups | 3,343 to 3,502 |
| Either, on the JVM with the desktop classes | 876 to 1,097 |

The gain would be about 30 ms of the 9 s of CPU time in a catch-up on 36,000 messages (calculated), so the nonce stays as it is.

## Windows

The JVM reads its arguments in the ANSI code page, so `Rīga` was saved as `R?ga`, and real Windows may also substitute a similar
letter, which nothing can detect. A warning would not have been a fix. The JVM reads its environment in Unicode, so `baltic.cmd` passes
the command line there. Passing each argument in its own variable was my first version; `cmd` splits arguments at commas and equals
signs, so the line is passed whole. On Wine 8, with `ProcessPrng` added, a name, a channel and a post in Latvian and Russian were stored intact.

## A Gradle build

The Gradle snippet of the manual had never been run. With Gradle 8.11.1 and Android's plugin 8.7.3, and a stand-in SDK (Android 10's
framework and core classes, plus `java.lang.Record`), it failed twice:

| Snippet | Result |
| --- | --- |
| Without the resource excludes, as a control | `mergeDebugJavaResource` fails on seven `META-INF/INDEX.LIST` |
| As documented | The release build passes, and the debug build fails: D8 converts records only if the app's own source level is 17 |
| With source level 17, on a platform without `java.lang.Record` | An app that names `Cursor` does not compile |
| With both, as now documented | Both APKs build, and the release APK's dex passes `scripts/check_android.py` on ART |

I had expected a release build to be the harder one. That plugin's R8 warns of an invalid stack map in `RecordHeader`, which R8 9.6.3
does not; the check passes with it.
