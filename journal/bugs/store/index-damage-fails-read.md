# Damage to the index failed reads

Found by a tester, a model: `scripts/bugs/storage/index_damage_fails_read.py`.

With a damaged run, a stream gave 503 and the history 500, although the rebuild took seconds and no message was damaged.

**Fix.** A stream waits as it does for an opening. A page of history waits for the rebuild, and is read once more.

**Cost.** A read without `follow` waits for as long as the rebuild keeps failing. A post that meets the damage still gets one error.

**Test.** `StoreFaultStreamTest.waitsForRebuildOfIndexThatAReadFindsDamaged`.
