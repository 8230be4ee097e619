# Keep dependency evidence for each branch

A reader kept one missing dependency for each author, the highest, since its arrival implies the lower ones. That is false for a restored author
that has forked the named feed: `caughtUp` became true with the longer branch, although a header in the store named a saved message of the other.

| Option | Result |
| --- | --- |
| Keep every named dependency | Not built. A returning phone would track and look up nearly every message of its backlog, and a new follower, which reads only each feed's last header, would still miss the branch. |
| Scan again when an author's evidence is resolved | Not built. It costs a scan for each author in each catch-up, and has the same gap. |
| One entry for each chain of headers (reader) | Passes the case of a forked source feed. Alone, it cannot help if only the named feed has forked, because the source's newest header then omits the old branch. |
| Also: the author goes on inheriting a saved dependency that its own log lacks | Chosen. The newest header of each chain then names every branch. |

A chain is an unforked source feed. A dependency from a forked feed, or from a header that names two branches, has an entry of its own. An author
has at most 64 entries, and further ones share the last, so that a faulty author displaces nobody else's evidence.

The old branch stays an inherited dependency, and does not become a direct one: a direct one would hold each later post in every device stream again
after a `release`. The header's flag `has_side_branch` tells readers to look at the inherited ones.

Costs, not timed: one lookup of the own log for each advanced channel of a post, and one entry for each source channel in place of one for each author.
A header of an earlier release has no flag, so only the first rule applies to it. `DependencyEvidenceTest` has both cases.
