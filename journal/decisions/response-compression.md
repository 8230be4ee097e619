# Compressing responses

On a weak link only fewer bytes shorten a catch-up. Ratio and speed by block size; one run in a JVM on a shared machine
(load 8). "Generated" is the `text` workload. "Prose" is 1.3 MB of Perl and Python documentation in JSON records of about
730 bytes, which the generator has not seen.

| Block | zstd 3 | zstd 6 | zstd 9 | Deflate 1 | Deflate 6 |
| --- | --- | --- | --- | --- | --- |
| Generated, 16 KiB | 2.02 | 2.05 | 2.05 | 1.93 | 2.02 |
| Generated, 64 KiB | 2.93 | 3.00 | 3.08 | 2.50 | 2.88 |
| Generated, 192 KiB | 3.46, 228 MB/s | 3.72, 91 | 3.81, 77 | 2.69, 83 | 3.27, 47 |
| Prose, 16 KiB | 2.57 | 2.69 | 2.69 | 2.40 | 2.66 |
| Prose, 192 KiB | 3.05, 184 MB/s | 3.25, 69 | 3.31, 40 | 2.61, 85 | 3.08, 24 |

- **Zstandard level 6.** It beats Deflate in both ratio and speed. Its price is a native library, which took 54 ms to
  load, so it loads only when a sample of 512 payload bytes has at most 190 distinct values. Random payloads then cost
  that sample and no byte. Payloads that are random but repeat each other are missed.
- **Block size matters more than the level**, so requests are as large as the window allows until near the end.
- **A port, not a call in the frame codec.** Simulated payloads are zeros, and would have compressed to nothing.
  `SimulatedCompressor` interpolates the level-6 ratios. Its figures are a model, and charge no CPU time.
- `field`, 400 simulated devices, the same build: `catch_up_s` p50 / maximum 9.4 / 102 s with random payloads, and
  4.0 / 37.7 s with text.

Not built: one stream for each link, which would give small requests the large blocks' ratio but needs a context for each
link and channel; trained dictionaries; serving the store's compressed blocks as they are; compressing pushes, which gain
1.3 to 1.8 times at 1 KiB.
