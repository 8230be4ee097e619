# A bad sector in the tombstones blocked a channel's posts

Found by a tester, a model: `scripts/bugs/storage/bad_tombstone_sector_blocks_posts.py`.

Every new post in that channel got 500. The cause, fix and cost are those of [the holders' runs](bad-holders-sector-blocks-posts.md).

**Test.** `ReadErrorTest.skipsTombstonesThatStayUnreadable`.
