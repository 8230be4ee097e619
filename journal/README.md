# Journal

Why the product is built as it is: each problem, the options that were tried, their figures, and what failed. An entry describes
the code of its time, and the [documentation](../README.md#documentation) describes today's. Models wrote the entries.
`scripts/index_journal.py` writes this page.

## Plans

- [Attachments: state and next steps](plans/attachments.md)
- [Plan: a phone's budgets](plans/budgets.md)
- [Plan: CPU time of the data path](plans/data-path-cpu.md)
- [The cost of the disk and of reads: state and next steps](plans/disk-and-reads.md)
- [The download side of mass returns, and overload](plans/downloads.md)
- [Idle channels: state and next steps](plans/idle-channels.md)
- [Message sizes](plans/message-sizes.md)
- [Relays, contacts and overload: state and next steps](plans/relays-and-overload.md)
- [Plan: CPU time of a return](plans/return-cpu.md)
- [Plan: the run on 1,000 machines](plans/thousand-machines.md)

## Decisions

- [An alarm that only a real clock could break](decisions/alarm-overflow.md)
- [A laptop answers a resting phone in the phone's phase](decisions/aligned-heartbeats.md)
- [Running on Android 10](decisions/android-runtime.md)
- [Input that meant something else, and the limits of the HTTP API](decisions/api-input-and-limits.md)
- [Only the API stays in io.balticrelay.node](decisions/api-package.md)
- [Readers that starved the API, and the dashboard's view](decisions/api-readers-and-dashboard.md)
- [Former holders, and saving from a slow uplink](decisions/archives.md)
- [Disk space and disk errors of attachments](decisions/attachment-disk-space.md)
- [Holder lists for attachments](decisions/attachment-holder-lists.md)
- [Messages go first, and attachments take turns](decisions/attachment-scheduling.md)
- [Attachments: self-verifying blocks, and holders in a chain](decisions/attachments.md)
- [An author with many channels](decisions/authors-with-many-channels.md)
- [Backfill](decisions/backfill.md)
- [Which links carry the pushes](decisions/broadcast-tree.md)
- [The broker as the relay of last resort](decisions/broker-tunnels.md)
- [CPU time of the work for each message](decisions/bulk-path-cpu.md)
- [A source whose link is busy with comparisons is within reach](decisions/busy-source-is-within-reach.md)
- [Scheduling a catch-up](decisions/catch-up-scheduling.md)
- [When a channel is current](decisions/catch-up-state.md)
- [Checking the promises without a coordinator](decisions/checker.md)
- [Checking `caughtUp`, the device stream and faulty members](decisions/checking-claims.md)
- [A start continues the daily check, and an acknowledgement reads one feed](decisions/checks-after-a-start.md)
- [A call takes effect only if its caller gets the result](decisions/claimed-outcomes.md)
- [A member whose own link collapses, and a contact that everyone dials](decisions/congested-members.md)
- [When a member with links dials a contact](decisions/contact-comparisons.md)
- [Contact records that one member cannot poison](decisions/contact-records.md)
- [Conversation order under wrong clocks](decisions/conversation-clock.md)
- [No beacons in channels whose members can see the root](decisions/covered-channels.md)
- [Processes that are short of CPU time](decisions/cpu-limited-processes.md)
- [Asynchronous reads take a cursor](decisions/cursor-reads.md)
- [What the dashboard does with failed and incomplete answers](decisions/dashboard-answers.md)
- [CPU time of a return, a live message and a post](decisions/data-path-cpu.md)
- [Dependency evidence has no scan limits](decisions/dependency-evidence-without-limits.md)
- [The device stream](decisions/device-stream.md)
- [Display names: one file for the device, fetched by id](decisions/display-names.md)
- [A depth for each source, and a budget only behind a queue](decisions/download-budget.md)
- [Durable renames](decisions/durable-renames.md)
- [Emulating random ports, TCP and sites; text payloads](decisions/emulated-nats.md)
- [Encrypt dependencies on private channels for each message](decisions/encrypted-private-dependencies.md)
- [Keep dependency evidence for each branch](decisions/evidence-for-each-branch.md)
- [A quick test loop, and one contract for the three logs](decisions/fast-tests.md)
- [One class decides where a feed starts](decisions/feed-bounds.md)
- [A return's CPU time for each feed, source and request](decisions/feed-cpu.md)
- [The fixed CPU time of a return](decisions/fixed-cpu-time.md)
- [The fleet runner](decisions/fleet-runner.md)
- [Floors that explain themselves](decisions/floor-reasons.md)
- [The formats of release 0.2](decisions/formats-2.md)
- [Gaps and tombstones at caches](decisions/gaps-at-caches.md)
- [A grant for every member](decisions/grant-for-every-member.md)
- [Heartbeats, and what the membership does when processes starve](decisions/heartbeats-and-slow-processes.md)
- [Credentials that strangers cannot read](decisions/hidden-credentials.md)
- [History that is held for peers only](decisions/hidden-history.md)
- [Holding time, gaps and order across floors](decisions/holding-time-and-gaps.md)
- [Finding islands: from floods to a rendezvous](decisions/islands.md)
- [Three round trips to the first backlog byte](decisions/join-round-trips.md)
- [Joining, and keeping the overlay random under the broker rule](decisions/joining-and-walks.md)
- [Claims that hold only on a LAN](decisions/lan-only-claims.md)
- [The last punch of a small NAT: the faults are corrected, and the violations stay](decisions/last-punch.md)
- [Leases, resting phones and suspensions](decisions/leases-and-resting-phones.md)
- [The library's reading and posting API](decisions/library-api.md)
- [Second reading of five impossibility arguments](decisions/limits-second-reading.md)
- [`post --lines` decodes its input](decisions/lines-input-encodings.md)
- [Emulating access links cheaply](decisions/link-emulation.md)
- [The cost of a live message, second attempt](decisions/live-message-cost.md)
- [Larger batches and later retries while the CPU is short](decisions/load-delay.md)
- [Returns that compete for uplinks](decisions/mass-returns.md)
- [Downtime counts only if a monotonic clock has measured it](decisions/measured-downtime.md)
- [A measured NAT budget, and relief for overloaded relays](decisions/measured-nat-budget.md)
- [Message ids that cover the payload](decisions/message-ids.md)
- [A message's CPU time above the transport](decisions/message-path-cpu.md)
- [A node's CPU time and memory outside the transport](decisions/node-cpu.md)
- [Links in a channel whose carriers are mostly no holders](decisions/non-holder-links.md)
- [One vector, and the first request in the first flight](decisions/one-vector.md)
- [An author's evidence of expired posts, when every floor is lost](decisions/own-evidence-without-floor.md)
- [An author uses the live lane for a gap only on a saturated uplink](decisions/own-gap-only-on-a-saturated-uplink.md)
- [What an author knows of its own posts](decisions/own-posts.md)
- [Ticks that scan only when there is work](decisions/paced-ticks.md)
- [A paced transport in place of QUIC](decisions/paced-transport.md)
- [The CPU time of packets and wake-ups](decisions/packet-cpu.md)
- [Repair from the passive view](decisions/passive-view.md)
- [Pages from peers](decisions/peer-pages.md)
- [A removal holds until an addition names it](decisions/permanent-removals.md)
- [A phone's budgets: caches, on-demand channels and pages from peers](decisions/phone-budgets.md)
- [The order of retention policies](decisions/policy-order.md)
- [Refusing posts while the CPU is short](decisions/post-admission.md)
- [The cost of a post](decisions/post-cost.md)
- [An author's order across channels and forks](decisions/post-order.md)
- [Private channels](decisions/private-channels.md)
- [Private channels: late encryption, linked keys and quotas](decisions/private-keys-and-quotas.md)
- [Process start](decisions/process-start.md)
- [Returns behind symmetric NATs, and slow paths](decisions/public-uplinks.md)
- [One budget for punches](decisions/punch-budget.md)
- [Spending few punches well, and the uplinks of relays and sites](decisions/punch-order.md)
- [Pushes to a leaf leave in batches](decisions/push-batches.md)
- [New revocations are pushed in batches](decisions/pushed-revocations.md)
- [Random faults in simulation](decisions/random-faults.md)
- [Random histories on whole nodes](decisions/random-histories.md)
- [A contact whose peers have no UDP](decisions/reachability-over-tcp.md)
- [A store that cannot be written safely opens read-only](decisions/read-only-store.md)
- [Readable private posts](decisions/readable-private-posts.md)
- [Catch-up on real processes](decisions/real-catch-up.md)
- [Rebuilding an index when its log opens](decisions/rebuild-at-opening.md)
- [Relays measure what they deliver, and catch-ups use every source that they have](decisions/relay-uplinks.md)
- [Repeats at a cache that has dropped tombstones](decisions/repeats-at-caches.md)
- [Report only what is durable, and end no wait while its source progresses](decisions/report-only-what-is-durable.md)
- [Request pipelines](decisions/request-pipelines.md)
- [Compressing responses](decisions/response-compression.md)
- [Deleting only what has ended, or what three linked members hold](decisions/retained-copies.md)
- [Retention and floors](decisions/retention.md)
- [Revocation ids replace attestation timestamps](decisions/revocation-ids.md)
- [Comparing revocations without a round trip](decisions/revocations.md)
- [One election, two directories](decisions/roots-and-directories.md)
- [When an app may close its node](decisions/safe-to-close.md)
- [Saved lengths without pairs of channels](decisions/saved-length-backoff.md)
- [Saved lengths](decisions/saved-lengths.md)
- [Saving, replicas and an author's own feed](decisions/saving-and-replicas.md)
- [The segment log: damage, offsets and shared history](decisions/segment-log.md)
- [Comparing large sets](decisions/set-reconciliation.md)
- [Directories are sharded among the root's neighbors](decisions/sharded-directories.md)
- [One statement of saved lengths for all naming channels](decisions/shared-saved-lengths.md)
- [Small probes for silent contacts, and timeouts for long paths](decisions/silent-contacts-and-long-paths.md)
- [A CPU budget in the simulator](decisions/simulated-cpu.md)
- [The simulator's design](decisions/simulator-design.md)
- [An author signs only as fast as its tree link drains](decisions/slow-author.md)
- [The slowest returns of `morning`: two fixes, and no gain beyond the noise](decisions/slowest-returns.md)
- [Many small channels: more replicas, fewer links, and only shared channels on the wire](decisions/small-channels.md)
- [Sources and windows](decisions/sources-and-windows.md)
- [Links that outlived their other end](decisions/stale-packets.md)
- [Stalls taken for congestion (open)](decisions/stalls-as-congestion.md)
- [BBR after the draft](decisions/standard-bbr.md)
- [What is left of starvation after the clock](decisions/starved-fleets.md)
- [Returns without enough CPU time](decisions/starved-returns.md)
- [A store that does not age](decisions/store-index.md)
- [The store's stalls and its CPU time](decisions/store-stalls-and-cpu.md)
- [Streams read ahead, and ask the index for gaps](decisions/stream-reads.md)
- [Streams report what they cannot deliver](decisions/streams-report-obstacles.md)
- [Relays on demand, and punching symmetric NATs](decisions/symmetric-nats.md)
- [One sync state, with a fixed barrier](decisions/sync-state-barrier.md)
- [Tombstones of pruned messages](decisions/tombstones.md)
- [Setting up connections: virtual addresses, ids and repeated flights](decisions/transport-connections.md)
- [The transport's throughput and CPU time](decisions/transport-cpu.md)
- [Trees limited by bytes](decisions/tree-capacity.md)
- [When to prefer TCP, and how many connections](decisions/udp-or-tcp.md)
- [Measuring an uplink before it is needed](decisions/uplink-probe.md)
- [One scheduler for the uplink](decisions/uplink-scheduler.md)
- [What counts as a copy](decisions/what-counts-as-a-copy.md)
- [A draft names the last post of every other channel](decisions/whole-frontier-drafts.md)
- [One sync for a round: concurrent syncs, and a write-ahead log under load](decisions/write-ahead-log.md)

## Measurements

- [An app from the docs](measurements/app-from-the-docs.md)
- [The baseline](measurements/baseline.md)
- [The closing runs of the known bugs](measurements/closing-runs.md)
- [The cost of the first fixes after 0.2.0](measurements/cost-of-fixes-after-0.2.0.md)
- [What the fixes since c5910364 cost together](measurements/cost-of-fixes.md)
- [What the design review's deletions saved](measurements/deletions.md)
- [Audit of the documents](measurements/document-audit.md)
- [The histories that failed on earlier commits](measurements/earlier-failing-histories.md)
- [The final recorded check](measurements/final-recorded-check.md)
- [The first simulated reports, as they were](measurements/first-simulations.md)
- [From 10 to 1,000 one-core machines](measurements/fleet-scale.md)
- [The main job at full size, after 0.2.0](measurements/full-size-after-0.2.0.md)
- [What punches and handshakes cost](measurements/handshake-cpu.md)
- [Traces of the failing random histories](measurements/history-traces.md)
- [Store 5 on 100 one-core machines](measurements/hundred-machines.md)
- [Independent runs with budgets and attachments](measurements/independent-runs.md)
- [Loopback catch-up, the other systems, and the three interfaces](measurements/loopback-benchmarks.md)
- [2,000 nodes on one machine](measurements/packed-nodes.md)
- [Real power loss](measurements/power-loss.md)
- [An independent audit of the promises](measurements/promise-audit.md)
- [The protocol module is above its size limit](measurements/protocol-size.md)
- [What the runs on real processes found](measurements/real-process-results.md)
- [Four exemptions of the record's checker, read against the promises](measurements/record-checker-exemptions.md)
- [The reference runs of release 0.1.0](measurements/reference-0.1.0.md)
- [The recorded check of release 0.2.0](measurements/release-0.2.0-check.md)
- [The checks of release 0.2.0](measurements/release-0.2.0.md)
- [The figures of release 0.2.0](measurements/release-figures.md)
- [Random histories before release 0.2.0](measurements/release-histories.md)
- [Second reading of the tests that the fixes of access and syncs replaced](measurements/replaced-tests-access-and-syncs.md)
- [Tests that were replaced after release 0.2.0](measurements/replaced-tests-after-0.2.0.md)
- [Second reading of the replaced tests](measurements/replaced-tests-verdicts.md)
- [Replaced tests](measurements/replaced-tests.md)
- [Mass returns and scarce relays, on one build](measurements/scarce-paths-after-0.2.0.md)
- [Second readings of changed fault tests](measurements/second-readings.md)
- [Security reviews](measurements/security-reviews.md)
- [Does the simulator agree with real processes?](measurements/simulator-agreement.md)
- [Speed after 0.2.0, against both releases](measurements/speed-after-0.2.0.md)
- [Failures that are not traced yet](measurements/untraced-failures.md)
- [Where the time of a return goes](measurements/where-the-time-goes.md)
- [Workloads of other shapes](measurements/workload-shapes.md)

## Bugs: attachments

- [An author that had missed all handovers ignored the successors (fixed)](bugs/attachments/absent-author-ignores-successors.md)
- [A closed link dropped an attachment's placement (fixed)](bugs/attachments/closed-delegate-drops-placement.md)
- [Concurrent pins filled the margin of the disk (fixed)](bugs/attachments/concurrent-pins-fill-disk.md)
- [A deletion after a revocation cancelled a saved attachment (fixed)](bugs/attachments/deletion-cancels-replacement.md)
- [An attachment took half of a slow link during a catch-up (fixed)](bugs/attachments/download-delays-catch-up.md)
- [An expired attachment without a copy blocked its author's retirement (fixed)](bugs/attachments/expired-attachment-blocks-retire.md)
- [One failed sync blocked a pin, and a restart then trusted the file (fixed)](bugs/attachments/failed-sync-of-a-pin.md)
- [A refused get deleted the fetched part (fixed)](bugs/attachments/full-disk-discards-partial-download.md)
- [A holder's hung attachment stopped a neighbor's catch-up (fixed)](bugs/attachments/hung-read-blocks-messages.md)
- [A large download made the get of a photo fail (fixed)](bugs/attachments/large-download-starves-photo.md)
- [A limited author could never delete an attachment that was handed over to it (fixed)](bugs/attachments/limited-author-keeps-pin.md)
- [A holder without one of its files stayed counted (fixed)](bugs/attachments/lost-file-stays-counted.md)
- [A partial or cached copy started the retention period (fixed)](bugs/attachments/partial-copy-starts-retention.md)
- [Nothing verified an unread pinned attachment (fixed)](bugs/attachments/pinned-attachment-never-scrubbed.md)
- [A range was charged as the whole attachment (fixed)](bugs/attachments/range-charged-in-full.md)
- [A read error hid an intact attachment (fixed)](bugs/attachments/read-error-hides-attachment.md)
- [A holder with a new store was never replaced (fixed)](bugs/attachments/rebuilt-store-lacks-attachments.md)
- [A refused pin or put emptied the cache (fixed)](bugs/attachments/refused-pin-evicts-cache.md)
- [Pruned holders counted after retention was turned off (fixed)](bugs/attachments/retention-off-counts-pruned-holders.md)
- [A returning author renewed an expired attachment (fixed)](bugs/attachments/returning-author-renews-attachment.md)
- [Nobody replaced the successor of a retired holder (fixed)](bugs/attachments/revoked-successor-never-replaced.md)
- [A saved attachment was stored again after a power loss (fixed)](bugs/attachments/saved-before-record-synced.md)
- [Short syncs never replaced a revoked holder (fixed)](bugs/attachments/short-syncs-never-replace-holder.md)
- [A slow backlog limited a get on an idle downlink (fixed)](bugs/attachments/slow-backlog-starves-get.md)
- [A get at 64 kbit/s never progressed (fixed)](bugs/attachments/slow-downlink-get-times-out.md)
- [Replacements without a source blocked new attachments (fixed)](bugs/attachments/sourceless-placements-block-saving.md)
- [A relayed receipt counted after its signer had lost its store (fixed)](bugs/attachments/stale-relayed-receipt.md)
- [The status showed 0 on the device with the last copy of an attachment (fixed)](bugs/attachments/status-ignores-last-copy.md)
- [Downtime never counted for an attachment that was recorded with an unconfirmed clock (fixed)](bugs/attachments/unconfirmed-clock-retains-attachment.md)
- [A saved attachment was `stored` after a start with an unreadable `state` (fixed)](bugs/attachments/unreadable-state-reports-stored.md)
- [The holder of an unsaved attachment could not retire (fixed)](bugs/attachments/unsaved-attachment-blocks-holder-retire.md)
- [An upgrade renewed an expired attachment (fixed)](bugs/attachments/upgrade-renews-expired-attachment.md)
- [Holders from release 0.2.0 never replaced one another (fixed)](bugs/attachments/upgraded-holders-replace-nobody.md)

## Bugs: clients

- [`acceptEither` skips the batch of the other read](bugs/clients/accept-either-skips-messages.md)
- [An added contact is lost with the store](bugs/clients/added-contact-not-persistent.md)
- [The documented alert matched each on-demand channel](bugs/clients/alert-matches-on-demand-channel.md)
- [A batch was repeated after a timeout and anyOf](bugs/clients/any-of-after-timeout-repeats-messages.md)
- [A wait on anyOf with a timer skipped a batch](bugs/clients/any-of-timer-skips-messages.md)
- [A wait on anyOf of two reads skipped one channel](bugs/clients/any-of-two-reads-skips-messages.md)
- [A timed read of an attachment skipped bytes](bugs/clients/attachment-read-timeout-skips-bytes.md)
- [The authority's key is written outside its volume](bugs/clients/authority-key-outside-target.md)
- [Awaited futures starved all other callbacks](bugs/clients/awaited-futures-starve-callbacks.md)
- [A backlog of blocking callbacks delays every later future](bugs/clients/blocked-callbacks-delay-futures.md)
- [Two blocked callbacks stall every future](bugs/clients/blocking-callback-stalls.md)
- [A busy digest's summaries starve its deltas](bugs/clients/busy-digest-starves-deltas.md)
- [A busy map keeps caughtUp false](bugs/clients/busy-map-never-caught-up.md)
- [An abandoned eviction deleted messages at a later unfollow](bugs/clients/cancelled-evict-deletes-later.md)
- [A cancelled get replaced the user's file](bugs/clients/cancelled-get-replaces-file.md)
- [A catch-up replaces the messages being read](bugs/clients/catch-up-replaces-paged-messages.md)
- [Chat shows a new member no earlier message](bugs/clients/chat-added-member-sees-nothing.md)
- [After an index rebuild, Chat printed the whole history as new](bugs/clients/chat-after-rebuild-prints-all.md)
- [Chat printed new messages before its first page](bugs/clients/chat-first-page-out-of-order.md)
- [Chat prints the whole history on a new device](bugs/clients/chat-new-device-prints-all.md)
- [Chat omitted messages after a second addition](bugs/clients/chat-readded-member-skips-messages.md)
- [The Chat example misorders an author during a catch-up](bugs/clients/chat-several-authors-out-of-order.md)
- [The Chat example prints a whole backlog after one new post](bugs/clients/chat-slow-catch-up-prints-all.md)
- [The Chat example stops at a pruned gap](bugs/clients/chat-stops-at-pruned-gap.md)
- [After a chunked upload, the node never read the connection's next request](bugs/clients/chunked-put-stalls-connection.md)
- [A waiting callback hangs close](bugs/clients/close-callback-deadlock.md)
- [After `close`, a callback's `failure.getCause()` is null](bugs/clients/close-failure-not-wrapped.md)
- [Reads that a close interrupts report a store failure](bugs/clients/close-reports-store-failure.md)
- [A metered phone kept downloading after its client had closed the gets](bugs/clients/closed-get-keeps-downloading.md)
- [A put whose client left kept an attachment that nobody could read or delete](bugs/clients/closed-put-leaves-attachment.md)
- [Requests of closed clients lock the API](bugs/clients/closed-requests-lock-api.md)
- [A timed-out `thenCombine` of another future loses a batch (open)](bugs/clients/combined-argument-skips-messages.md)
- [New commands failed against a running 0.2.0 node without naming the cause (fixed)](bugs/clients/commands-on-earlier-node.md)
- [A timed-out stage lost a batch that another task had decoded](bugs/clients/composed-task-skips-messages.md)
- [Callbacks that wait for composed futures stalled all callbacks](bugs/clients/composed-waits-stall-callbacks.md)
- [`attachment get` exited with 0 and another file's content](bugs/clients/concurrent-gets-share-temporary-file.md)
- [Unavailable attachments blocked the dashboard's others](bugs/clients/dashboard-attachments-block.md)
- [The dashboard showed a cut-off history as complete](bugs/clients/dashboard-cut-off-history.md)
- [The dashboard hid the effects of a limit](bugs/clients/dashboard-follow-form.md)
- [The dashboard loses its reader's position during a catch-up](bugs/clients/dashboard-loses-position.md)
- [An open on-demand channel caused traffic](bugs/clients/dashboard-on-demand-traffic.md)
- [A photo ended the dashboard's live view](bugs/clients/dashboard-photo-ends-live-view.md)
- [A dashboard post lost its attachment](bugs/clients/dashboard-post-loses-attachment.md)
- [The browser's profile holds a private channel's text](bugs/clients/dashboard-private-plaintext-on-disk.md)
- [An open dashboard sent the API token to the port's next owner](bugs/clients/dashboard-sends-permanent-token.md)
- [The dashboard sent queued text to the port's next owner](bugs/clients/dashboard-sends-text-to-next-owner.md)
- [The dashboard says that messages have not arrived when they have](bugs/clients/dashboard-stale-gap.md)
- [The dashboard's test of a slow catch-up fails intermittently](bugs/clients/dashboard-test-races.md)
- [doctor measures another volume](bugs/clients/doctor-measures-other-volume.md)
- [A double click unfollows two channels](bugs/clients/double-tap-unfollows-two-channels.md)
- [Enrollment commands succeed without their output](bugs/clients/enrollment-output-lost-exits-zero.md)
- [A complete page omitted the messages of a segment that was being evicted](bugs/clients/eviction-during-page.md)
- [A failed enrollment adds a device to the roster](bugs/clients/failed-enroll-adds-device.md)
- [A follow inside the callback of a follow hangs](bugs/clients/follow-callback-deadlock.md)
- [A late reply to Follow redirects the typed text](bugs/clients/follow-reply-redirects-text.md)
- [A page of a forked feed was downloaded many times over (fixed)](bugs/clients/forked-feed-page-repeats.md)
- [`attachment get` hung on a frozen node](bugs/clients/frozen-node-hangs-attachment-get.md)
- [A full map never converges](bugs/clients/full-map-never-converges.md)
- [A half-close truncates a long response](bugs/clients/half-close-truncates-response.md)
- [`baltic history` abandoned a page that was still arriving (fixed)](bugs/clients/history-command-timeout.md)
- [A burst of history reads used up the threads and the heap](bugs/clients/history-reads-exhaust-threads.md)
- [Timed-out stages of a quiet channel accumulate until its next message (open)](bugs/clients/idle-polls-accumulate-stages.md)
- [A read of the device stream failed when a channel became current](bugs/clients/incomplete-channels-race.md)
- [A timed-out stage that is awaited again repeats its batch (open for `anyOf`)](bugs/clients/indirect-retrieval-repeats-messages.md)
- [device install fails after it has enrolled](bugs/clients/install-fails-after-enrolling.md)
- [A callback's interrupt flag fails the next read](bugs/clients/interrupted-callback-fails-read.md)
- [A holder on an island made a page `complete` (fixed)](bugs/clients/islanded-holder-completes-page.md)
- [A key's arrival has no event](bugs/clients/key-arrival-has-no-event.md)
- [A large paste stops all posts of a tab](bugs/clients/large-paste-blocks-posting.md)
- [A timeout on a later stage of a read skips a batch](bugs/clients/later-stage-timeout-skips-batch.md)
- [A name's leading no-break space moves its options](bugs/clients/legacy-name-loses-options.md)
- [`/lines` accepts an empty idempotency key](bugs/clients/lines-accept-empty-key.md)
- [A retry of the same lines gets a key conflict](bugs/clients/lines-retry-key-conflict.md)
- [`post --lines` missed a loss after its last line](bugs/clients/lines-saved-after-late-store-loss.md)
- [Lines are reported saved after the loss of the store](bugs/clients/lines-saved-after-store-loss.md)
- [A listener's Error leaves caughtUp true](bugs/clients/listener-error-false-caught-up.md)
- [Busy keys starve the others](bugs/clients/map-hot-keys-starve-others.md)
- [Maps diverge at their limit](bugs/clients/map-overflow-diverges.md)
- [One faulty clock stops a member's writes](bugs/clients/map-saturated-clock.md)
- [Metered holders never served a page](bugs/clients/metered-holders-refuse-pages.md)
- [`baltic post` reports only a closed node for a post that is stored](bugs/clients/node-stop-hides-stored-post.md)
- [After the loss of the store, `notify` missed evicted messages without a gap](bugs/clients/notify-empty-position-hides-gap.md)
- [`notify` exited when it could not write its position](bugs/clients/notify-exits-on-full-disk.md)
- [`baltic notify` skipped new messages after the loss of the store (fixed)](bugs/clients/notify-first-position.md)
- [A new password made `notify` skip its pending ids (fixed)](bugs/clients/notify-password-change.md)
- [An old unsaved post is shown as the newest](bugs/clients/old-unsaved-post-shown-as-newest.md)
- [On-demand phones without a direct link never exchanged their digests](bugs/clients/on-demand-digest-never-converges.md)
- [On-demand peers keep a phone from its pages](bugs/clients/on-demand-peers-block-pages.md)
- [On-demand peers keep a post from being saved](bugs/clients/on-demand-peers-block-saving.md)
- [A timeout on another future's stage skips a decoded batch (open)](bugs/clients/outer-timeout-skips-messages.md)
- [Commands succeed without their output](bugs/clients/output-failure-exits-zero.md)
- [A node's own revocation confirmed others that it could not spread](bugs/clients/own-revocation-confirms-others.md)
- [A revocation through the revoked device is reported as not in effect](bugs/clients/own-revocation-reported-ineffective.md)
- [A page that was read before the first link was empty](bugs/clients/page-after-sync-is-empty.md)
- [Each part of a page downloaded the whole page](bugs/clients/page-parts-repeat-download.md)
- [Three false alarms of the random histories](bugs/clients/page-timeout-in-histories.md)
- [The timeouts of queued pages added up](bugs/clients/page-timeouts-accumulate.md)
- [Pages from two peers had a post and its retry](bugs/clients/pages-of-two-peers-repeat-post.md)
- [A plain read ends silently at a pruned gap](bugs/clients/plain-read-ends-at-pruned-gap.md)
- [An asynchronous read loop that is polled with a timeout repeats its first batch (open)](bugs/clients/polled-loop-repeats-batch.md)
- [A batch is reported saved with its last post](bugs/clients/post-all-false-saved.md)
- [A text that begins with -h is not posted](bugs/clients/post-dash-text-exits-zero.md)
- [A post after a read error opened a channel without its options](bugs/clients/post-opens-channel-without-options.md)
- [The dashboard starves a node with many private posts](bugs/clients/private-backlog-starves-node.md)
- [An open channel imitates a private one's label](bugs/clients/private-label-opens-public-channel.md)
- [Behind nginx, a read that the node had cut off looked complete](bugs/clients/proxied-read-hides-truncation.md)
- [nginx held back server-sent events](bugs/clients/proxy-buffers-live-messages.md)
- [A queued post goes to another node](bugs/clients/queued-post-sent-to-other-node.md)
- [readAvailable waits after a timed-out read](bugs/clients/read-available-waits-after-timeout.md)
- [A read-only authority cannot revoke](bugs/clients/read-only-authority-cannot-revoke.md)
- [One channel's rebuild delays every page](bugs/clients/rebuild-blocks-other-history.md)
- [A recovered post is shown as saved](bugs/clients/recovered-post-shown-as-saved.md)
- [A refusal of lines listed an unposted id](bugs/clients/refused-lines-list-unposted-id.md)
- [A refused request hides the lines that it has posted](bugs/clients/refused-lines-partly-posted.md)
- [Rejected digest requests delay caughtUp](bugs/clients/rejected-digest-requests-delay.md)
- [A removed member's history is empty](bugs/clients/removed-member-empty-history.md)
- [A removed member's dashboard is blank](bugs/clients/removed-member-history-blank.md)
- [The repeat of a saved post is reported as stored](bugs/clients/repeat-reports-stored.md)
- [A second approval renames a roster entry](bugs/clients/repeated-enrollment-changes-roster.md)
- [A restart strands the dashboard's queued post](bugs/clients/restart-strands-queued-post.md)
- [A read behind `runAfterEither` repeats one batch forever](bugs/clients/run-after-either-repeats-batch.md)
- [The dashboard keeps the label "saved" after a revocation](bugs/clients/saved-label-outlasts-revocation.md)
- [Scrolling down skips messages](bugs/clients/scroll-down-skips-messages.md)
- [The advice of `offset_mismatch` makes a reader skip a message of another channel](bugs/clients/shared-key-repeats-id.md)
- [A cache with only short sessions never evicted](bugs/clients/short-sync-never-evicts.md)
- [A sync succeeded while an attachment was unsaved](bugs/clients/short-sync-omits-attachment.md)
- [Short syncs kept fetching an unfollowed channel (fixed)](bugs/clients/short-syncs-fetch-unfollowed.md)
- [Slow callbacks used up the threads](bugs/clients/slow-callbacks-exhaust-threads.md)
- [A page timed out while it was arriving](bugs/clients/slow-link-page-never-arrives.md)
- [One slow follower delayed a digest for all](bugs/clients/slow-peer-delays-digest.md)
- [A page of large messages never loads](bugs/clients/slow-tunnel-history-never-loads.md)
- [Small faults of the release, the dashboard and the metrics](bugs/clients/small-faults-of-the-release.md)
- [Four small wrong answers in recorded loads (fixed)](bugs/clients/small-wrong-answers-of-loads.md)
- [A timed-out stage skipped a batch](bugs/clients/stage-timeout-skips-messages.md)
- [A stale lock hangs the launcher](bugs/clients/stale-launcher-lock.md)
- [Stalled clients shorten other clients' pages](bugs/clients/stalled-readers-shrink-pages.md)
- [`status | grep -q` exits with 1 for a connected node](bugs/clients/status-grep-exits-one.md)
- [A callback of stored() that waits for saved() hangs](bugs/clients/stored-callback-blocks-saved.md)
- [A stored post is reported as refused](bugs/clients/stored-post-reported-as-refused.md)
- [A sync after a short outage omitted a saved post](bugs/clients/sync-after-outage-omits-message.md)
- [A sync omitted a digest that had just been attached](bugs/clients/sync-omits-attached-digest.md)
- [A timed wait on anyOf skips a batch](bugs/clients/timed-any-of-skips-messages.md)
- [A polled `whenComplete` or `acceptEither` processes a batch once for each earlier timeout (partly fixed)](bugs/clients/timed-callback-repeats-messages.md)
- [A batch is repeated after a timed-out function](bugs/clients/timed-chain-repeats-messages.md)
- [Five more kinds of timed stage lose a batch](bugs/clients/timed-chain-skips-messages.md)
- [A polled consumer processes a batch once for each earlier timeout](bugs/clients/timed-consumer-repeats-messages.md)
- [A timed get skips messages](bugs/clients/timed-get-skips-messages.md)
- [A function whose result has timed out consumes a batch](bugs/clients/timed-stage-get-skips-messages.md)
- [A truncated class archive crashes every command](bugs/clients/truncated-class-archive.md)
- [A follow inside a read's callback hangs the unfollow](bugs/clients/unfollow-callback-deadlock.md)
- [An unfollowed on-demand channel was downloaded after a restart](bugs/clients/unfollowed-on-demand-downloads.md)
- [A page of a removed member downloaded the whole channel (fixed)](bugs/clients/unreadable-page-downloads-channel.md)
- [Many unsaved posts freeze the tab](bugs/clients/unsaved-backlog-freezes-page.md)
- [Callbacks that wait for a future stall all futures](bugs/clients/waiting-callbacks-stall-futures.md)
- [A reader that waits on an empty channel is not told of pruned messages](bugs/clients/waiting-reader-misses-pruned-gap.md)
- [`notify` refused a host with an underscore, ignored credentials, and was silent without access](bugs/clients/webhook-urls.md)

## Bugs: network

- [Replayed beacons kept two dead directories elected](bugs/network/beacon-replay.md)
- [A catch-up stayed on a full relay while another was idle](bugs/network/catch-up-keeps-full-relay.md)
- [The checker counted a broken link as working after a rebind](bugs/network/checker-replaced-link-after-rebind.md)
- [A contact that had replied was not dialed after an outage](bugs/network/configured-contact-never-redialed.md)
- [A congested hub grafted more and more parents](bugs/network/congested-hub-grafted-more-parents.md)
- [Phones at a site did not wait for a contact that seemed near, or had no address yet](bugs/network/contact-not-awaited-at-a-site.md)
- [Crossed invites reported success without a link](bugs/network/crossed-invites.md)
- [UDP kept the source address of a dead interface](bugs/network/default-route-failover.md)
- [A test dialed a TCP port that its endpoint had not bound](bugs/network/descriptor-test-dials-unbound-port.md)
- [Two invites of one offerer cancelled each other](bugs/network/double-invite-cancels-both.md)
- [A firewall test needed a TCP port that it had not reserved](bugs/network/firewall-test-tcp-port.md)
- [Nobody dialed a contact's address after it had moved to another server](bugs/network/floating-contact-address.md)
- [A forged beacon closed the only relay across a partition](bugs/network/forged-beacon-closes-only-relay.md)
- [The backoff of offers outlasted the fault](bugs/network/handshake-backoff-outlasts-fault.md)
- [One wrong host failed a dial on all its candidates](bugs/network/invalid-reply-fails-dial.md)
- [A second acceptance broke an invite](bugs/network/invite-accepted-twice.md)
- [The ninth invite ended the first](bugs/network/invite-evicted.md)
- [The limit of invites gives an internal error](bugs/network/invite-limit-internal-error.md)
- [Tickets dropped self-assigned IPv4 addresses](bugs/network/invite-link-local-lan.md)
- [An invite left out a routed private address](bugs/network/invite-omits-routed-address.md)
- [An invite was valid after eight hours of suspension](bugs/network/invite-outlives-suspension.md)
- [A site without an uplink confirmed a phone that reached the fleet](bugs/network/island-confirms-returning-phone.md)
- [Four kinds of site still confirm a phone that can reach the fleet (open)](bugs/network/island-marks-missing.md)
- [Only some members of an island dialed contacts](bugs/network/island-with-public-member.md)
- [A device answered a probe before it had noticed its own suspension](bugs/network/joint-wake-up-stale-seed.md)
- [Two sites did not merge over a second LAN](bugs/network/lan-between-full-sites.md)
- [Syncs and contacts' replies restarted the LAN entry](bugs/network/lan-entry-never-ends.md)
- [Announcements from link-local addresses were discarded](bugs/network/lan-ipv6-only.md)
- [A failed lookup was repeated only once a minute](bugs/network/lan-island-contact-name.md)
- [A device with a second interface did not join a LAN without DHCP](bugs/network/lan-link-local-second-interface.md)
- [Members with and without IPv4 used different mDNS groups](bugs/network/lan-mixed-families.md)
- [Only a member that was out of range probed the LAN](bugs/network/lan-prober-out-of-range.md)
- [Two components on one LAN never compared their roots](bugs/network/lan-roots-never-compared.md)
- [Entries of other LANs filled the LAN table](bugs/network/lan-table-full.md)
- [A phone far from the roots never used its route](bugs/network/large-island-one-uplink.md)
- [A source that responded after 30 s was never asked again](bugs/network/late-source-stays-stalled.md)
- [A starved dialer reported a link that its peer had never opened](bugs/network/link-reported-before-first-frame.md)
- [Two lossy phones made the contacts drop all UDP](bugs/network/lossy-phones-disable-udp.md)
- [A link stayed open at one end while its control lane was stuck](bugs/network/lost-control-frame-half-done.md)
- [A lost side branch kept a reader behind](bugs/network/lost-side-branch-keeps-reader-behind.md)
- [Beacons of 512 channels filled an uplink of 250 kbit/s](bugs/network/many-channels-slow-uplink.md)
- [A member that merged two components left its own](bugs/network/merge-links-replaced-former-links.md)
- [A metered author served the backlog of its own feed](bugs/network/metered-author-serves-own-backlog.md)
- [A contact that moved with its name stayed isolated](bugs/network/moved-contact-name.md)
- [The NAT check could fail by chance](bugs/network/nat-check-fails-by-chance.md)
- [One address could occupy all handshake slots](bugs/network/one-address-takes-handshake-slots.md)
- [Open invites made a contact refuse every link](bugs/network/open-invites-refuse-links.md)
- [After a long outage, the cycle through the contacts took over a minute](bugs/network/outage-with-dead-contacts.md)
- [A slow author's pushes starved the response that its child needed first](bugs/network/own-gap-starves-behind-pushes.md)
- [A process short of CPU time took its own stalls for network faults](bugs/network/own-stalls-blamed-on-peers.md)
- [Links carried only heartbeats below the base MTU](bugs/network/path-mtu-shrinks.md)
- [The stalls of peers lowered the uplink's estimate for a minute](bugs/network/peers-stalls-lower-uplink-capacity.md)
- [A relay behind a policer kept no limit, and a policed source kept the class of its probe](bugs/network/policed-relay-starves-tcp.md)
- [A restart forgot the punch budget](bugs/network/punch-budget-restart.md)
- [A recovered contact was overloaded again by redials](bugs/network/recovered-contact-overloaded-again.md)
- [A weak relay lost control of its modem's queue](bugs/network/relay-limit-oscillates.md)
- [Nobody dialed a new contact at a revoked one's address](bugs/network/revoked-contact-replaced.md)
- [Returns through one saturated relay missed their deadline](bugs/network/saturated-relay.md)
- [A return behind a saturated uplink needed 24 s to reach its rate](bugs/network/saturated-uplink-slow-start.md)
- [A phone behind a symmetric NAT misses 60 s under a saturated uplink (open)](bugs/network/saturated-uplink-symmetric-nat.md)
- [The roots of a joiner's second contact were discarded](bugs/network/second-contact-never-compared.md)
- [The simulator took a burst of frames for a pause](bugs/network/simulated-burst-looked-like-a-pause.md)
- [Phones that returned together at a site claimed `caughtUp` eight hours behind](bugs/network/site-return-claims-caught-up.md)
- [A site behind a satellite link filled its own uplink for other phones](bugs/network/site-serves-over-weak-uplink.md)
- [A source that was once too slow stayed idle to the end](bugs/network/skipped-source-stays-idle.md)
- [Two failed dials of a holder counted as an empty search](bugs/network/stale-route-confirms-follower.md)
- [A shortage of CPU time lowered the uplink's estimate for minutes](bugs/network/stall-lowers-uplink-capacity.md)
- [Stalls throttled the dials of silent contacts](bugs/network/stalls-throttle-contact-dials.md)
- [Comparisons of statements filled a slow uplink](bugs/network/statements-fill-slow-uplink.md)
- [A stall that no timer noticed lowered the uplink's estimate for a minute (open in part)](bugs/network/unnoticed-stall-lowers-uplink-capacity.md)
- [A visiting phone keeps a site from being `caughtUp` (open)](bugs/network/visitor-withholds-caught-up.md)
- [Walks replaced lost links although the passive view had entries](bugs/network/walks-replace-lost-random-links.md)

## Bugs: order

- [After id resume skips](bugs/order/after-id-resume-skips.md)
- [An answer on a broker's second connection was ignored](bugs/order/answer-on-second-connection.md)
- [Behind cut before evidence](bugs/order/behind-cut-before-evidence.md)
- [Busy author no release](bugs/order/busy-author-no-release.md)
- [The documents promised that a complete page never gains a message](bugs/order/complete-page-gains-message.md)
- [A segment that was missing at the start left its channel `caughtUp`](bugs/order/damage-at-opening-is-no-evidence.md)
- [The successor of a damaged draft overtakes a saved post of another channel (open)](bugs/order/damaged-draft-drops-dependency.md)
- [A damaged feed lowers the bound in a dependency (fixed)](bugs/order/damaged-feed-lowers-bound.md)
- [Damaged log reports caught up](bugs/order/damaged-log-reports-caught-up.md)
- [Dependency evidence was lost, and served offsets were not recorded](bugs/order/dependency-evidence-lost.md)
- [`device_position_after_id_skips`](bugs/order/device-position-after-id-skips.md)
- [Dropped draft in frontier](bugs/order/dropped-draft-in-frontier.md)
- [Early retry hides recovered head](bugs/order/early-retry-hides-recovered-head.md)
- [Evidence covers one feed](bugs/order/evidence-covers-one-feed.md)
- [Evidence of a lost, unsaved message kept a reader behind](bugs/order/evidence-of-unsaved-message.md)
- [Failing disk caught up](bugs/order/failing-disk-caught-up.md)
- [A channel that was followed after the first short sync ignored that sync's headers (fixed)](bugs/order/first-sync-skips-dependency-scan.md)
- [`follow_scan_delays_caught_up`](bugs/order/follow-scan-delays-caught-up.md)
- [Follows block saving](bugs/order/follows-block-saving.md)
- [Forget-backlog keeps saved length](bugs/order/forget-backlog-keeps-saved-length.md)
- [`forget-backlog` also covered later posts and later damage](bugs/order/forgetting-covers-later-events.md)
- [A wiped reader had a forked author's later posts without earlier ones (open, not traced)](bugs/order/fork-below-floor-order.md)
- [Fork despite evidence](bugs/order/fork-despite-evidence.md)
- [After a kill, an author with a forked feed counted a saved post as unsaved](bugs/order/forked-author-forgets-saved.md)
- [Forked author releases saved](bugs/order/forked-author-releases-saved.md)
- [A dependency on the shorter branch of a fork is no evidence](bugs/order/forked-dependency-not-evidence.md)
- [Retries of two branches leave a dependency above its message](bugs/order/forked-retries-raise-bound.md)
- [Full disk false caught up](bugs/order/full-disk-false-caught-up.md)
- [A full disk could not record its backlog](bugs/order/full-disk-restart-forgets-backlog.md)
- [A gap overtakes held messages](bugs/order/gap-overtakes-held-messages.md)
- [Twelve `gap` violations in a starved fleet (open, untraced)](bugs/order/gaps-in-a-starved-fleet.md)
- [A follower claimed `caughtUp` while its neighbor waited for a slow holder](bugs/order/indirect-follower-claims-caught-up.md)
- [Inherited dependency caught up](bugs/order/inherited-dependency-caught-up.md)
- [A follower without a link in its channel claimed `caughtUp`](bugs/order/isolated-follower-caught-up.md)
- [A kill or power loss dropped the evidence of a delivered header](bugs/order/kill-drops-many-candidates.md)
- [`LabNode.start_process` ignored its arguments](bugs/order/lab-node-ignores-offline.md)
- [Large headers exhausted a holder's heap](bugs/order/large-headers-crash-holder.md)
- [Late holder device order](bugs/order/late-holder-device-order.md)
- [A slow source's fork was never fetched](bugs/order/late-responses-repeat-fork-span.md)
- [`later_dependency_not_evidence`](bugs/order/later-dependency-not-evidence.md)
- [Legacy retry after pruning](bugs/order/legacy-retry-after-pruning.md)
- [Legacy retry repeats post](bugs/order/legacy-retry-repeats-post.md)
- [After an overload, no member of a busy channel became `caughtUp`](bugs/order/live-messages-renew-seed-timeout.md)
- [A branch that every disk has lost keeps a reader behind (open in part)](bugs/order/lost-branch-keeps-reader-behind.md)
- [Lost post below floor](bugs/order/lost-post-below-floor.md)
- [A deleted `state` file let a post overtake a saved one](bugs/order/lost-state-device-order.md)
- [Lost state never releases](bugs/order/lost-state-never-releases.md)
- [Many lost posts never released](bugs/order/many-lost-posts-never-released.md)
- [Metered serves backlog](bugs/order/metered-serves-backlog.md)
- [A post that names a retry's draft is held until its author returns (partly open)](bugs/order/named-retry-holds-stream.md)
- [Its own floor kept an author from releasing a lost post (open in part)](bugs/order/no-release-below-own-floor.md)
- [Offers were forgotten with their peers](bugs/order/offers-forgotten-with-their-peers.md)
- [Offline outbox fills with headers](bugs/order/offline-outbox-fills-with-headers.md)
- [Offline posts stall catch up](bugs/order/offline-posts-stall-catch-up.md)
- [Other channel ignores own evidence](bugs/order/other-channel-ignores-own-evidence.md)
- [Paused author no release](bugs/order/paused-author-no-release.md)
- [Paused preview caught up](bugs/order/paused-preview-caught-up.md)
- [A claim followed a postponed scan that left a candidate unresolved](bugs/order/postponed-scan-skips-next-candidate.md)
- [A power loss gives a post a second clock (fixed)](bugs/order/power-loss-changes-clock.md)
- [A power loss after a start with a truncated segment changed offsets](bugs/order/power-loss-shortens-damaged-log.md)
- [A slow phone is `caughtUp` after two members' offers have expired](bugs/order/presumed-offer-false-caught-up.md)
- [A preview repeated a stored post](bugs/order/preview-repeats-post.md)
- [Preview reply order](bugs/order/preview-reply-order.md)
- [A weak downlink fetched previews twice](bugs/order/preview-requested-twice.md)
- [A preview was requested again while it was arriving (fixed)](bugs/order/preview-requested-while-arriving.md)
- [A restart before the next tick drops dependency evidence](bugs/order/prompt-restart-drops-dependency-evidence.md)
- [Pruned dependency stays behind](bugs/order/pruned-dependency-stays-behind.md)
- [`queued_channels_false_caught_up`](bugs/order/queued-channels-false-caught-up.md)
- [Read error accepts key conflict](bugs/order/read-error-accepts-key-conflict.md)
- [A holder on a read-only file system does not start](bugs/order/read-only-holder-serves-nothing.md)
- [A readmitted member's device stream had old posts after new ones, unmarked](bugs/order/readmitted-member-unmarked-posts.md)
- [Refused post drops dependency](bugs/order/refused-post-drops-dependency.md)
- [The false head of a rejected member delayed `caughtUp` by an hour](bugs/order/rejected-source-delays-caught-up.md)
- [Release evicted dependency](bugs/order/release-evicted-dependency.md)
- [Release skips saved predecessor](bugs/order/release-skips-saved-predecessor.md)
- [Repeat drops dependencies](bugs/order/repeat-drops-dependencies.md)
- [A repeat's dependency was dropped in a log without floors](bugs/order/repeat-without-floor-drops-dependency.md)
- [`restart_forgets_named_retry`](bugs/order/restart-forgets-named-retry.md)
- [Restart forgets saved length](bugs/order/restart-forgets-saved-length.md)
- [Restored author releases saved](bugs/order/restored-author-releases-saved.md)
- [Restored draft follows successor](bugs/order/restored-draft-follows-successor.md)
- [Restored outbox holds stream](bugs/order/restored-outbox-holds-stream.md)
- [A release omitted saved predecessors, and stopped a non-member](bugs/order/restored-release-skips-backup.md)
- [Resumed channel not awaited](bugs/order/resumed-channel-not-awaited.md)
- [`retire` did not copy a wholly pruned log](bugs/order/retired-pruned-log-stays-behind.md)
- [Retried post overtaken](bugs/order/retried-post-overtaken.md)
- [Retry cycle order](bugs/order/retry-cycle-order.md)
- [A retry that follows its own successors](bugs/order/retry-follows-own-successors.md)
- [Saved dependency caught up](bugs/order/saved-dependency-caught-up.md)
- [Shared key drops dependency](bugs/order/shared-key-drops-dependency.md)
- [Short connections never save](bugs/order/short-connections-never-save.md)
- [Short syncs ignored a header that named a missing saved post](bugs/order/short-sync-ignores-dependency.md)
- [A phone that synced and lost its store released a saved post](bugs/order/short-sync-releases-saved.md)
- [A phone that only synced never released a lost post (fixed)](bugs/order/short-syncs-never-release.md)
- [`since_fork_false_caught_up`](bugs/order/since-fork-false-caught-up.md)
- [stale_peers_never_compared](bugs/order/stale-peers-never-compared.md)
- [The device stream took a stopped or stale scan for complete](bugs/order/stale-scan-passes-predecessors.md)
- [The list of unsaved posts ends early, or has saved posts](bugs/order/stored-list-is-inexact.md)
- [A link without any frame kept `caughtUp`](bugs/order/unconfirmed-link-keeps-claim.md)
- [Messages that were stored without offsets returned after their pruning](bugs/order/undelivered-prefix-fetched-again.md)
- [Unfollow during merge stops device stream](bugs/order/unfollow-during-merge-stops-device-stream.md)
- [Unopened channel breaks post order](bugs/order/unopened-channel-breaks-post-order.md)
- [A post overtook an unsaved one whose log was unreadable](bugs/order/unreadable-unsaved-head.md)
- [Wiped author device order](bugs/order/wiped-author-device-order.md)
- [A post after the loss of the store overtakes a post of a channel that its author has left](bugs/order/wiped-author-omits-left-channel.md)
- [A post after the loss of the store overtakes a post that only a saved length covers](bugs/order/wiped-author-omits-saved-length.md)
- [A post after the loss of the store overtakes a message that no header names](bugs/order/wiped-author-omits-unnamed-message.md)
- [Wiped author slow clock order](bugs/order/wiped-author-slow-clock-order.md)
- [Wrong clock moves other posts (open)](bugs/order/wrong-clock-moves-other-posts.md)

## Bugs: private

- [A sole member's addition spread without the key](bugs/private/addition-spreads-without-key.md)
- [An appointee could read no saved post](bugs/private/appointee-without-credential.md)
- [An appointment blocked a stream at an omitted member's epoch](bugs/private/appointment-blocks-stream.md)
- [An appointment dropped a member's saved posts](bugs/private/appointment-drops-saved-posts.md)
- [An appointment could not hold a large roster](bugs/private/appointment-large-roster.md)
- [An appointment removed a member that it listed](bugs/private/appointment-removes-readmitted-member.md)
- [An appointment stopped an omitted member's device stream](bugs/private/appointment-stops-device-stream.md)
- [An appointment undid a removal](bugs/private/appointment-undoes-removal.md)
- [An appointment without a roster removed every member](bugs/private/appointment-without-roster.md)
- [An unreadable roster file stopped private posts](bugs/private/bad-roster-sector-blocks-private-posts.md)
- [A power loss kept a draft's ciphertext and lost its epoch (fixed)](bugs/private/ciphertext-outlives-epoch.md)
- [A sync was complete before the device had signed a grant](bugs/private/complete-sync-omits-grant.md)
- [A carrier can match an alias to its private channel](bugs/private/dependency-reveals-alias.md)
- [A digest ended the grant delay](bugs/private/digest-ends-grant-delay.md)
- [An empty private channel lost `caughtUp` every 76 s](bugs/private/empty-replica-recruited-without-end.md)
- [A refused revocation is listed as revoked](bugs/private/failed-revoke-listed-as-revoked.md)
- [A revoked or replaced administrator grants keys in a partition](bugs/private/former-administrator-grants-in-partition.md)
- [A removed device's attestation emptied the roster](bugs/private/former-member-empties-roster.md)
- [A timeout skipped a former member's saved post](bugs/private/former-member-posts-skipped.md)
- [A restart on a full disk forgot a removal or a revocation](bugs/private/full-disk-restart-forgets-removal.md)
- [A restored private post was saved without its key](bugs/private/hot-backup-private-draft.md)
- [One hung roster file stopped all private channels](bugs/private/hung-roster-sync.md)
- [A stream skipped a saved post by an incomplete roster](bugs/private/interrupted-roster-skips-post.md)
- [A revoked administrator's addition counted everywhere after a partition](bugs/private/late-addition-outlasts-partition.md)
- [A member that followed after the revocation accepted a later addition](bugs/private/late-follower-accepts-revoked-addition.md)
- [A logged post under a lost epoch blocked its channel](bugs/private/lost-epoch-blocks-channel.md)
- [Three posts with a lost epoch hid a later saved post](bugs/private/lost-epoch-posts-block-stream.md)
- [A former follower without its store attested nothing](bugs/private/lost-store-attests-nothing.md)
- [A lost store ended the wait before a grant](bugs/private/lost-store-grants-unchecked-addition.md)
- [A mistyped private name was an open channel](bugs/private/mistyped-private-name-plaintext.md)
- [A sync did not wait for the key of an on-demand channel (fixed)](bugs/private/on-demand-sync-omits-key.md)
- [An outsider's statement made a stale roster count as recent](bugs/private/outsider-roster-version.md)
- [A post during the grant delay used a key that another member lacked](bugs/private/post-during-grant-delay.md)
- [A post ended the grant delay](bugs/private/post-ends-grant-delay.md)
- [A digest change reached a removed member](bugs/private/private-digest-stale-key.md)
- [One private draft blocks the open posts of short-lived processes](bugs/private/private-draft-blocks-short-sessions.md)
- [A draft was published under its device-only key](bugs/private/private-draft-published-without-key.md)
- [A member with a full disk granted no key](bugs/private/private-full-disk-member-never-grants.md)
- [A stream skipped a new member's post after a full disk](bugs/private/private-full-disk-skips-post.md)
- [A removal was dropped on a full disk](bugs/private/private-full-disk-stale-key.md)
- [A holder without its state files served an unreadable post](bugs/private/private-holder-lost-state.md)
- [An offline post was encrypted beside a LAN island](bugs/private/private-lan-link-before-contact.md)
- [A post during a short outage reached a removed member](bugs/private/private-outage-stale-key.md)
- [A retry of a saved private post was refused](bugs/private/private-retry-after-removal.md)
- [A post from before the first addition was lost with its author](bugs/private/private-saved-before-first-member.md)
- [A private post was saved while only its author had the key](bugs/private/private-saved-without-grant.md)
- [A post during an undetected outage reached a removed member](bugs/private/private-undetected-outage-stale-key.md)
- [A member that had unfollowed granted no key](bugs/private/private-unfollowed-member-never-grants.md)
- [A post on waking reached a removed member](bugs/private/private-wakeup-stale-key.md)
- [A reappointment revived an administrator's old changes](bugs/private/reappointment-revives-changes.md)
- [A reappointment removed a readmitted member (fixed)](bugs/private/reappointment-revives-removal.md)
- [`release` left a private channel waiting](bugs/private/release-ignores-private-wait.md)
- [A removed member lost its keys with its store](bugs/private/removed-member-evicted-grant.md)
- [A removed member's stream ends before messages that it can read](bugs/private/removed-member-stream-truncated.md)
- [Removed members cut a digest's tree](bugs/private/removed-members-block-digest.md)
- [A repeated appointment accepted a replaced administrator's readmission](bugs/private/repeated-appointment-accepts-readmission.md)
- [A repeated revocation attested a late addition](bugs/private/repeated-revocation-attests-addition.md)
- [An addition that the appointment lacked ended a removal](bugs/private/replaced-administrator-readmits.md)
- [A post could be saved without a statement that its readers need](bugs/private/required-statements-truncated.md)
- [A restart made a restored administrator forget its removal](bugs/private/restart-forgets-restored-removal.md)
- [A restored administrator's addition had no effect](bugs/private/restored-administrator-addition-lost.md)
- [A restored administrator denied a disclosure](bugs/private/restored-administrator-denies-disclosure.md)
- [A restored administrator's removal was undone](bugs/private/restored-administrator-removal-lost.md)
- [A restored administrator's stream skipped saved posts](bugs/private/restored-administrator-skips-post.md)
- [A restored backup repeated a removal](bugs/private/restored-backup-repeats-removal.md)
- [A returning member stopped the streams of two added ones](bugs/private/returning-member-stops-streams.md)
- [A revocation was confirmed after its sync had failed](bugs/private/revocation-confirmed-after-failed-sync.md)
- [A revocation was confirmed without being written](bugs/private/revocation-lost-on-full-disk.md)
- [A revocation voided an addition that the other members had missed](bugs/private/revocation-splits-members.md)
- [A revocation voided an earlier readmission](bugs/private/revocation-voids-earlier-readmission.md)
- [A revoked administrator added a member](bugs/private/revoked-administrator-adds-member.md)
- [A revoked device of 0.1.0 was appointed](bugs/private/revoked-legacy-administrator.md)
- [A roster change moved megabytes on the live lane](bugs/private/roster-change-floods-links.md)
- [A short connection saved an open post without the private one before it](bugs/private/short-connection-splits-posts.md)
- [Short connections never send a private post](bugs/private/short-connections-never-send.md)
- [A phone with only short syncs never read a direct message](bugs/private/short-sync-never-decrypts.md)
- [A removal stayed on the administrator's phone after a successful sync](bugs/private/short-sync-omits-removal.md)
- [A member's slow clock removes a device that the authority has attested](bugs/private/slow-clock-voids-attested-addition.md)
- [An appointment from a fast clock beat a later one](bugs/private/stale-appointment-loses-to-future.md)
- [Stalls used up the wait for further links](bugs/private/stalls-consume-roster-delay.md)
- [A revocation or policy is reported as spread over dead links](bugs/private/statement-exit-code-dead-links.md)
- [A replaced administrator undid a removal that the appointment lacked](bugs/private/stolen-key-undoes-uncopied-removal.md)
- [An existing `store/` stayed readable for all users](bugs/private/store-directory-readable.md)
- [A replay released a removed member's unreadable post](bugs/private/suspended-post-blocks-device-stream.md)
- [A follower decrypted a grant before its withdrawal](bugs/private/unchecked-addition-grants-follower.md)
- [A device that was added and removed at once read the history](bugs/private/undone-addition-grants-history.md)
- [An addition that was undone or void still granted the keys](bugs/private/undone-readmission-grants-key.md)
- [An unfollow stranded a removal or a key](bugs/private/unfollow-drops-removal.md)
- [An authority without a record of its revocation attested a late addition](bugs/private/unrecorded-revocation-attests-addition.md)
- [Private posts and attachments needed a JDK that accepts unsigned providers](bugs/private/unsigned-provider-refused.md)
- [The device of a void addition kept posting](bugs/private/void-addition-delivers-posts.md)

## Bugs: retention

- [An interrupted fetch from an archive never resumed](bugs/retention/archive-interrupted-fetch.md)
- [Archives deleted by a policy that their neighbors had replaced](bugs/retention/archives-prune-by-replaced-policy.md)
- [Holders deleted an attachment by a replaced policy (fixed)](bugs/retention/attachment-stale-policy.md)
- [Behind channel holds other author](bugs/retention/behind-channel-holds-other-author.md)
- [A branch was pruned before its merge](bugs/retention/branch-pruned-before-merge.md)
- [Wrong answers in random histories with budgets](bugs/retention/budget-histories.md)
- [A cache evicted the channel's newest messages](bugs/retention/cache-evicts-newest-messages.md)
- [Cache forgets saved post](bugs/retention/cache-forgets-saved-post.md)
- [Readers were not told of a backlog that a cache had skipped](bugs/retention/cache-hides-skipped-backlog.md)
- [A cache skipped a backlog that fitted, and downloaded one that did not](bugs/retention/cache-skips-wrong-backlogs.md)
- [`set-retention` failed at once at a channel's only follower (fixed)](bugs/retention/confirmation-ignores-recruits.md)
- [counter_version_off_order](bugs/retention/counter-version-off-order.md)
- [`covered_branch_follows_merge`](bugs/retention/covered-branch-follows-merge.md)
- [damage_below_peers_floor_fills_disk](bugs/retention/damage-below-peers-floor-fills-disk.md)
- [A post that was pruned while damaged was delivered again](bugs/retention/damaged-message-has-no-tombstone.md)
- [Dropped floor request](bugs/retention/dropped-floor-request.md)
- [An unfollow by editing the file kept since](bugs/retention/edited-unfollow-keeps-since.md)
- [One eviction made a cache omit an author's new posts](bugs/retention/evict-saturates-filter.md)
- [A cache reported its evicted messages as an unread gap](bugs/retention/evicted-acknowledgement.md)
- [Evicted post stays stored](bugs/retention/evicted-post-stays-stored.md)
- [Evidence outlasted the retention of its backlog](bugs/retention/expired-backlog-stays-behind.md)
- [`set-retention` confirmed an extension that no holder had](bugs/retention/extension-confirmed-without-holders.md)
- [An extension was confirmed by members without any message (fixed)](bugs/retention/extension-saved-at-empty-logs.md)
- [forgotten_detached_head_returns](bugs/retention/forgotten-detached-head-returns.md)
- [fork_above_pruned_prefix](bugs/retention/fork-above-pruned-prefix.md)
- [The search for a fork repeats forever below its peers' floor](bugs/retention/fork-search-below-peers-floor.md)
- [`former_replica_since_gap`](bugs/retention/former-replica-since-gap.md)
- [former_since_replica_blocks_saving](bugs/retention/former-since-replica-blocks-saving.md)
- [A full disk could not prune](bugs/retention/full-disk-blocks-pruning.md)
- [A full disk missed the end of retention](bugs/retention/full-disk-misses-retention-off.md)
- [A future version from another copy of the authority beat the end of retention](bugs/retention/future-policy-beats-retention-off.md)
- [`hidden_branch_is_delivered`](bugs/retention/hidden-branch-is-delivered.md)
- [`hidden_fork_copy_order`](bugs/retention/hidden-fork-copy-order.md)
- [hidden_history_exposes_fork](bugs/retention/hidden-history-exposes-fork.md)
- [`hidden_history_stays_behind`](bugs/retention/hidden-history-stays-behind.md)
- [A request for history and new posts rejected a correct peer](bugs/retention/history-request-rejects-peer.md)
- [A backup across a pruning had no usable floor](bugs/retention/hot-backup-floor-unusable.md)
- [A backup had the index from before a pruning, and the segments from after it](bugs/retention/hot-backup-pruning-stall.md)
- [hot_backup_since_floor](bugs/retention/hot-backup-since-floor.md)
- [A holder's crash during a fetch left a silent gap, or held later posts](bugs/retention/interrupted-history-silent-gap.md)
- [joint_return_late_gap](bugs/retention/joint-return-late-gap.md)
- [`kept_branch_follows_merge`](bugs/retention/kept-branch-follows-merge.md)
- [Each pruning of a large archive was cancelled](bugs/retention/large-archive-never-pruned.md)
- [A late first link postponed pruning by an hour](bugs/retention/late-link-skips-pruning.md)
- [A limited device gave no floor, so nobody could fetch from it](bugs/retention/limited-holder-withholds-floors.md)
- [A pruned log depended on files that were documented as derived](bugs/retention/lost-runs-drop-retained-log.md)
- [`lowered_since_misses_fork`](bugs/retention/lowered-since-misses-fork.md)
- [The outbox kept the payload of an evicted post](bugs/retention/outbox-keeps-pruned-payload.md)
- [outvoted_floor_order](bugs/retention/outvoted-floor-order.md)
- [The tombstones of own posts displaced every message of a cache](bugs/retention/own-tombstones-exceed-limit.md)
- [paused_followers_hide_posts](bugs/retention/paused-followers-hide-posts.md)
- [`paused_since_follower_blocks_saving`](bugs/retention/paused-since-follower-blocks-saving.md)
- [Previews had messages that `since` excludes](bugs/retention/preview-shows-excluded.md)
- [`pruned_branch_blocks_feed`](bugs/retention/pruned-branch-blocks-feed.md)
- [`pruned_branch_silent_gap`](bugs/retention/pruned-branch-silent-gap.md)
- [An unfollow hid another channel's pruning from the device stream](bugs/retention/pruned-count-collision.md)
- [pruned_damage_doubles_history](bugs/retention/pruned-damage-doubles-history.md)
- [pruned_damage_false_gap_at_peers](bugs/retention/pruned-damage-false-gap-at-peers.md)
- [A damaged message that peers had pruned stopped the device stream](bugs/retention/pruned-damage-stops-device-stream.md)
- [pruned_floor_hides_download](bugs/retention/pruned-floor-hides-download.md)
- [pruned_holder_state_lost](bugs/retention/pruned-holder-state-lost.md)
- [pruned_key_reused](bugs/retention/pruned-key-reused.md)
- [The wait for a pruned post's new holders never ended](bugs/retention/pruned-post-never-saved.md)
- [Pruned posts of earlier releases (open)](bugs/retention/pruned-posts-of-earlier-releases.md)
- [pruned_predecessor_hold](bugs/retention/pruned-predecessor-hold.md)
- [A peer that pruned while it answered brought pruned messages back](bugs/retention/pruning-during-floor-answer.md)
- [raised_floor_false_gap](bugs/retention/raised-floor-false-gap.md)
- [A read error deleted `floor`](bugs/retention/read-error-deletes-floor.md)
- [Recovered history follows a successor that is pruned or unfollowed](bugs/retention/recovered-history-follows-removed-successor.md)
- [A recruit did not ask a retiring holder about a pruned floor](bugs/retention/recruit-never-asks-paused-holder.md)
- [Following an open archive kept its comparisons](bugs/retention/refollow-retention-caught-up.md)
- [`refollow_since_gap`](bugs/retention/refollow-since-gap.md)
- [A refused follow left its since behind](bugs/retention/refused-follow-keeps-since.md)
- [`repair_disables_since`](bugs/retention/repair-disables-since.md)
- [replica_empty_floor_order](bugs/retention/replica-empty-floor-order.md)
- [A restart undid the sealing of a segment](bugs/retention/restart-forgets-segment-rollover.md)
- [A restored clock counted downtime that preceded the messages](bugs/retention/restored-clock-prunes-new-messages.md)
- [A retained branch arrives only as backfill (open)](bugs/retention/retained-branch-is-backfill.md)
- [A retained false head kept a complete member from `caughtUp`](bugs/retention/retained-false-head.md)
- [retention_cross_channel_gap](bugs/retention/retention-cross-channel-gap.md)
- [retention_empty_log_gap](bugs/retention/retention-empty-log-gap.md)
- [retention_extended_order](bugs/retention/retention-extended-order.md)
- [Retention deleted the channel with the normalized name](bugs/retention/retention-hits-normalized-twin.md)
- [An archive missed the end of retention](bugs/retention/retention-off-misses-archive.md)
- [retention_off_stale_floors](bugs/retention/retention-off-stale-floors.md)
- [retention_silent_gap](bugs/retention/retention-silent-gap.md)
- [Restarted neighbors forgot a step of their clocks](bugs/retention/retention-step-forgotten.md)
- [reused_sequence_below_floor](bugs/retention/reused-sequence-below-floor.md)
- [A short sync after a reboot discards the downtime (open)](bugs/retention/short-sync-discards-downtime.md)
- [A phone with only short syncs never deleted expired data](bugs/retention/short-sync-never-prunes.md)
- [An archive sent history that `since` excludes](bugs/retention/since-archive-sends-excluded.md)
- [since_corrected_clock](bugs/retention/since-corrected-clock.md)
- [since_excluded_predecessor_hold](bugs/retention/since-excluded-predecessor-hold.md)
- [since_extension_interrupted](bugs/retention/since-extension-interrupted.md)
- [since_extension_restarts](bugs/retention/since-extension-restarts.md)
- [The history below a lowered `since` came from one source at a time](bugs/retention/since-extension-single-source.md)
- [`since_follower_blocks_forked_author`](bugs/retention/since-follower-blocks-forked-author.md)
- [since_follower_blocks_saving](bugs/retention/since-follower-blocks-saving.md)
- [Since fork device order](bugs/retention/since-fork-device-order.md)
- [Since hidden dependency](bugs/retention/since-hidden-dependency.md)
- [since_holder_hides_saved](bugs/retention/since-holder-hides-saved.md)
- [Peers with a later since hid a holder](bugs/retention/since-levels-hide-messages.md)
- [since_lost_state_hides_history](bugs/retention/since-lost-state-hides-history.md)
- [A lower since did not ask the archives again](bugs/retention/since-lowered-archive.md)
- [since_lowered_offline_caught_up](bugs/retention/since-lowered-offline-caught-up.md)
- [since_lowered_together](bugs/retention/since-lowered-together.md)
- [Since merge order](bugs/retention/since-merge-order.md)
- [since_peer_false_caught_up](bugs/retention/since-peer-false-caught-up.md)
- [since_peer_forks_author](bugs/retention/since-peer-forks-author.md)
- [since_pruned_floor_hides_messages](bugs/retention/since-pruned-floor-hides-messages.md)
- [since_raised_blocks_repair](bugs/retention/since-raised-blocks-repair.md)
- [since_raised_ignored](bugs/retention/since-raised-ignored.md)
- [since_replica_order](bugs/retention/since-replica-order.md)
- [Roots with since hid an archive](bugs/retention/since-root-hides-archive.md)
- [since_state_lost](bugs/retention/since-state-lost.md)
- [since_steps_exhaust_branches](bugs/retention/since-steps-exhaust-branches.md)
- [Since wrong clock order](bugs/retention/since-wrong-clock-order.md)
- [One peer's floor ended a download from a holder](bugs/retention/sole-vote-ends-download.md)
- [History followed its successors after one peer's floor](bugs/retention/sole-witness-floor-order.md)
- [A new log inherited the holding times of a lost one](bugs/retention/stale-holding-times.md)
- [A policy from a fast clock beat the end of retention](bugs/retention/stale-policy-loses-to-future.md)
- [A cursor that survived the loss of the store was not told of a pruned feed](bugs/retention/surviving-cursor.md)
- [A device that had unfollowed an on-demand channel could not be recruited](bugs/retention/unfollowed-on-demand.md)
- [A clock step during a restart counted as downtime](bugs/retention/unobserved-clock-step.md)
- [An archive with a bad sector was never pruned](bugs/retention/unreadable-archive-never-pruned.md)
- [One holder's read error brought pruned content back](bugs/retention/unreadable-holder-revives-pruned.md)
- [untimed_repeat_before_pruning](bugs/retention/untimed-repeat-before-pruning.md)
- [upgrade_follow_false_gap](bugs/retention/upgrade-follow-false-gap.md)
- [A needless 410 after the upgrade](bugs/retention/upgrade-reports-false-gap.md)
- [upgraded_empty_log_gap](bugs/retention/upgraded-empty-log-gap.md)
- [A gap that commit d823aec stored stayed silent](bugs/retention/upgraded-gap-stays-silent.md)
- [upgraded_history_follows_successors](bugs/retention/upgraded-history-follows-successors.md)
- [upgraded_pruned_store_gap](bugs/retention/upgraded-pruned-store-gap.md)
- [upgraded_since_keeps_exclusion](bugs/retention/upgraded-since-keeps-exclusion.md)

## Bugs: saving

- [An archive of a busy channel was visited without end](bugs/saving/archive-visit-loop.md)
- [Sixteen busy replicas kept a seventeenth channel from being saved](bugs/saving/busy-replicas-starve-channel.md)
- [A logged post whose outbox block was damaged was never saved](bugs/saving/damaged-outbox-forgets-logged-post.md)
- [A replica acknowledged posts before its large log was checked](bugs/saving/damaged-replica-acknowledges-unchecked.md)
- [A post became `saved` by a holder that had been erased (fixed)](bugs/saving/delayed-record-counts-erased-holder.md)
- [doctor reported a repaired own feed](bugs/saving/doctor-stale-own-feed.md)
- [extended_period_history_follows_successors](bugs/saving/extended-period-history-follows-successors.md)
- [In a forked feed a post stayed stored after its successor was saved](bugs/saving/forked-predecessor-stays-stored.md)
- [A handover made an author forget that an attachment was its own (fixed)](bugs/saving/handover-disowns-attachment.md)
- [Saved posts were unknown after a restore](bugs/saving/hot-backup-forgets-saved-posts.md)
- [Idle replicas kept a post from being saved](bugs/saving/idle-replicas-block-saving.md)
- [A former follower without its store granted no key](bugs/saving/lost-store-hides-private-key.md)
- [One member filled a replica's byte quota](bugs/saving/one-member-fills-replica-quota.md)
- [Members with a part of a channel counted as its copies](bugs/saving/partial-copies-counted.md)
- [Read errors hid unsaved posts from `UNSAVED`](bugs/saving/read-error-hides-unsaved-posts.md)
- [The retry of a batch hung after the loss of the store](bugs/saving/recovered-batch-retry-hangs.md)
- [The limit on recruiting delayed saving by minutes](bugs/saving/recruit-limiter-delays-channels.md)
- [Full laptops kept idle phones from being recruited](bugs/saving/recruit-starves-behind-refusals.md)
- [A store of an earlier release was adopted by another member](bugs/saving/reenrolled-released-store.md)
- [A new member took over the store of another](bugs/saving/reenrolled-store-false-saved.md)
- [An archive whose only segment was renamed was never served again](bugs/saving/renamed-archive-never-restored.md)
- [A repeat made a recovered post unsaved again](bugs/saving/repeat-after-store-loss.md)
- [An unfollowed channel with a retention period was never copied](bugs/saving/retained-archive-never-copied.md)
- [UNSAVED was 0 after the holders were revoked](bugs/saving/retire-after-holders-revoked.md)
- [`retire` counted peers that had pruned before retention was turned off](bugs/saving/retire-counts-pruned-holders.md)
- [`retire` counted a holder that had left and lost its disk](bugs/saving/retire-counts-replaced-disk.md)
- [`retire` counted acknowledgements from before a removal](bugs/saving/retire-counts-stale-acknowledgement.md)
- [`retire` counted peers that had pruned before an upgrade, or had pruned posts of 0.1.0](bugs/saving/retire-counts-unproven-pruning.md)
- [`retire` and an unfollow dropped a release in an empty log](bugs/saving/retire-drops-release.md)
- [`retire` succeeded before the only key grant was decrypted](bugs/saving/retire-during-grant-delay.md)
- [`retire` ignored a removal that followed its acknowledgements](bugs/saving/retire-ignores-later-removal.md)
- [Retiring the holders of a finished channel one by one lost it](bugs/saving/retire-last-holders.md)
- [Retiring the last holder of a private channel's key made its posts unreadable](bugs/saving/retire-loses-private-keys.md)
- [`retire` lost the only copy of a retention policy](bugs/saving/retire-loses-retention-off.md)
- [`retire` succeeded on the only copy of a revocation](bugs/saving/retire-loses-revocation.md)
- [`retire` confirmed only the first 1,024 statements of a channel](bugs/saving/retire-omits-statements.md)
- [`retire` omitted the messages below a floor from peers](bugs/saving/retire-omits-superseded-history.md)
- [`retire` never counted a paused member for a wholly pruned log](bugs/saving/retire-pruned-log-paused-member.md)
- [Two retiring devices confirmed a revocation to each other](bugs/saving/retire-together-loses-revocation.md)
- [A retiring device counted a neighbor behind a dead link](bugs/saving/retire-trusts-dead-link.md)
- [The status omitted the unsaved posts of an unfollowed channel](bugs/saving/retire-unfollowed-unsaved.md)
- [Retiring the only recipient of a grant, which had never followed, lost the key](bugs/saving/retire-unopened-grant.md)
- [`retire` succeeded on a status that was 10 s old](bugs/saving/retire-uses-stale-status.md)
- [`retire` took 21 s for each author if a needed member followed with `since`](bugs/saving/retire-waits-for-each-author.md)
- [`retire` never counted a paused member for a log without messages](bugs/saving/retire-waits-for-paused-member.md)
- [A post stayed stored after an unfollow and a revocation](bugs/saving/revoked-holder-after-unfollow.md)
- [A post with a revoked holder was not listed](bugs/saving/revoked-holder-unlisted-post.md)
- [A revoked node confirms a revocation that it cannot spread](bugs/saving/revoked-node-confirms-revocation.md)
- [A saved post was `stored` again after a power loss](bugs/saving/save-reported-before-its-record.md)
- [`baltic status` counted the copy of an erased peer](bugs/saving/status-counts-erased-peer.md)
- [An author that stopped at once never replaced revoked holders](bugs/saving/stopped-author-never-resaves.md)
- [Posts in an unfollowed channel were never saved again](bugs/saving/unfollowed-author-never-resaves.md)
- [The status of an unfollowed channel's listed post was unavailable](bugs/saving/unfollowed-post-status.md)
- [The metric omitted the unsaved posts of an unfollowed channel](bugs/saving/unsaved-count-unfollowed.md)
- [Posts of release 0.1.0 were never saved again](bugs/saving/upgraded-author-never-resaves.md)

## Bugs: store

- [The check of compression counted file names](bugs/store/archive-backlog.md)
- [A backup was copied over a running store unnoticed](bugs/store/backup-over-running-store.md)
- [A bad first sector in an unindexed segment kept a log closed](bugs/store/bad-first-sector-stops-channel.md)
- [A bad sector among the holders blocked all posts](bugs/store/bad-holders-sector-blocks-posts.md)
- [A bad sector in `device-stream/` stopped the device stream](bugs/store/bad-order-sector-stops-device-stream.md)
- [A bad sector in `outbox` or `state` prevents a start](bugs/store/bad-outbox-sector-stops-node.md)
- [A bad sector before a damaged message stopped the channel](bugs/store/bad-sector-before-damage-stops-channel.md)
- [A bad sector in a small segment kept its log closed](bugs/store/bad-segment-sector-stops-node.md)
- [A bad sector among the unindexed records kept a log closed](bugs/store/bad-tail-sector-stops-channel.md)
- [A bad sector in the tombstones blocked a channel's posts](bugs/store/bad-tombstone-sector-blocks-posts.md)
- [Damage in an unfollowed channel stopped the device stream](bugs/store/damaged-archive-stops-device-stream.md)
- [A damaged replica acknowledged posts before its check had found the damage](bugs/store/damaged-replica-acknowledges-early.md)
- [A damaged replica acknowledged posts that it could not serve](bugs/store/damaged-replica-acknowledges.md)
- [The device stream delivered from unsynced records](bugs/store/device-cursor-lost-after-full-disk.md)
- [The device stream continued at its old offset in a replaced log](bugs/store/device-stream-log-replaced.md)
- [`node run` did not restart after the repair of a read-only disk](bugs/store/early-failure-prevents-automatic-restart.md)
- [An empty `versions/ID` file makes `set-retention` print a stack trace](bugs/store/empty-version-file-stack-trace.md)
- [A pruning that met a read error deleted the index files](bugs/store/failed-pruning-deletes-index.md)
- [One channel's failing syncs broke the list of unsaved posts](bugs/store/failing-channel-breaks-post-list.md)
- [A holder kept acknowledging after another program had filled its disk](bugs/store/filled-disk-keeps-acknowledging.md)
- [A forgotten message stayed a gap of the device stream after its repair](bugs/store/forgotten-repair-stays-gap.md)
- [The address file was a condition for starting](bugs/store/full-disk-address-file-stops-node.md)
- [A backup missed a segment that was being compressed](bugs/store/hot-backup-compressed-segment.md)
- [A hung sync of `outbox` or `state` stopped acknowledgements](bugs/store/hung-outbox-sync-stops-acknowledgements.md)
- [A hung sync of `outbox` or `state` stopped all deliveries](bugs/store/hung-outbox-sync-stops-deliveries.md)
- [A hung sync was reported as healthy, and blocked other channels' commands](bugs/store/hung-sync-reported-as-healthy.md)
- [One hung sync stalled every channel](bugs/store/hung-sync-stalls-other-channels.md)
- [A backup by the application released the lock](bugs/store/in-process-backup-releases-lock.md)
- [Damage to the index failed reads](bugs/store/index-damage-fails-read.md)
- [Index damage went unreported if its rebuild ended first](bugs/store/index-damage-unreported.md)
- [`.index` stayed short after a full disk had recovered](bugs/store/index-file-stayed-short-after-a-full-disk.md)
- [A power loss left a hole in an index file below the checkpoint](bugs/store/index-hole-below-checkpoint.md)
- [A large log without its index did not open on a full disk](bugs/store/large-store-full-disk.md)
- [A long read error after a kill misordered an author's channels](bugs/store/long-read-error-breaks-post-order.md)
- [Lost message stops device stream](bugs/store/lost-message-stops-device-stream.md)
- [After the loss of `state`, a log that failed to open misordered an author's channels (partly fixed)](bugs/store/lost-state-unopened-log-post-order.md)
- [One unreadable log stopped a migration, and with it the node](bugs/store/migration-bad-sector-stops-node.md)
- [An open stream continued in a replaced log](bugs/store/open-stream-log-replaced.md)
- [A paused channel never repaired its damage](bugs/store/paused-channel-never-repaired.md)
- [An unreadable head left its feed out of the vector](bugs/store/read-error-endless-refetch.md)
- [A short read error ended following readers](bugs/store/read-error-ends-following-reader.md)
- [Read errors made a holder forget an archive](bugs/store/read-error-forgets-archive.md)
- [A read error dropped the holders of saved posts](bugs/store/read-error-forgets-saved-posts.md)
- [A short read error hid an intact log until a restart](bugs/store/read-error-hides-intact-log.md)
- [A read error at an opening truncated the log](bugs/store/read-error-truncates-log.md)
- [On a read-only mount the device stream failed, and commands found no node](bugs/store/read-only-mount-fails-device-stream.md)
- [A buffered post was stranded when its predecessors returned](bugs/store/recovered-log-strands-buffered-post.md)
- [A restart trusted the pages of a failed sync](bugs/store/restart-after-failed-sync.md)
- [A restore let a second node start](bugs/store/second-node-after-store-moved.md)
- [A short read error at the start left the node read-only](bugs/store/short-read-error-stays-read-only.md)
- [A checkpoint of a former order repeated messages in the device stream](bugs/store/stale-order-checkpoint-repeats-messages.md)
- [A leftover `wal` overwrote the posts of a restored backup](bugs/store/stale-wal-overwrites-backup.md)
- [A failed lookup erased the outbox](bugs/store/stat-error-erases-outbox.md)
- [`status` showed 0 unsaved while the attachments could not be listed](bugs/store/unlisted-attachments-show-zero-unsaved.md)
- [One channel's file stopped the node](bugs/store/unopenable-file-stops-node.md)
- [A log that could not be opened reported 0 messages](bugs/store/unopened-log-reports-zero-messages.md)
- [A log that could not be opened stopped the device stream](bugs/store/unopened-log-stops-device-stream.md)
- [After a kill, a log that could not be opened failed every read of the device stream](bugs/store/unopened-log-stops-order-replay.md)
- [An unreadable `state` hid an intact log](bugs/store/unreadable-channel-state-hides-log.md)
- [A read error dropped a post's dependency on another channel](bugs/store/unreadable-head-drops-dependency.md)
- [An unreadable repair was not repeated](bugs/store/unreadable-repair-never-repeated.md)
- [`store/reserve` was empty after a power loss](bugs/store/unsynced-reserve.md)
- [A full or read-only disk hid the messages that only `wal` had](bugs/store/unwritable-disk-omits-wal.md)
- [The first start after the upgrade could stop all syncs](bugs/store/upgrade-stops-syncs.md)
- [A floor of format 3 was rewritten only at an opening](bugs/store/upgraded-floor-not-rewritten.md)
- [Damage to the first block of `wal` dropped all its entries](bugs/store/wal-first-block.md)
