# A bad sector in `device-stream/` stopped the device stream

Found by the storage tester, a model: `scripts/bugs/storage/bad_order_sector_stops_device_stream.py`.

Every read from the start got 500, also after a restart, although each channel's log was intact.

**Cause.** Only a failed checksum led to a rebuild. A read error had no timeout.

**Fix.** `DeviceStreamFiles` reads `.order`, `.hashes` and `checkpoint`. After an error, each use of the stream reads that whole file again.
If this fails for 10 s while the probe of `ReadErrorTimeout` succeeds, the file is deleted, and the rules for a missing file apply.

**Cost.** A rebuild can invalidate cursors, whose readers get `offset_mismatch`. During the 10 s, each read also syncs the probe.

**Tests.** `StoreFaultStreamTest.rebuildsDeviceStreamOnceItsFileHasStayedUnreadable` fails without the fix. `keepsOrderThatIsReadableAgain`
passes before and after it.
