# A backup missed a segment that was being compressed

Found by a tester, a model: `scripts/bugs/operator/hot_backup_compressed_segment.py`.

A copy listed the deflated files before a compression and the plain ones after it. The restored holder served 0 of 3,700 messages.

**Cause.** Compression changed the file's name.

**Fix.** `StoredSegment` replaces the file under its name. A descriptor at both ends marks the deflated form and gives the segment's size, so the
file also stays readable if its successor is lost. Existing `.segment-deflated` files are read as before, and never renamed.

Rejected: writing the deflated file early and deleting the plain one seven segments later. That passes the original script, but only makes the race longer.
The script waited for the plain name to disappear, and now accepts a smaller file too.

**Cost.** An opening reads 16 bytes of each deflated segment. Readers of a segment wait for its rename.

**Tests.** `CompressionTest.keepsEverySegmentNameOfAnEarlierListing`, `readsDeflatedSegmentsOfFormat3`, `keepsDeflatedSegmentWhoseSuccessorsAreLost`.
