# A holder kept acknowledging after another program had filled its disk

- **Found by** a tester, a model: `storage/filled_disk_keeps_acknowledging`.
- **Cause.** One measurement of the free space granted 512 KiB, without an end.
- **Fix.** Each tick ends the grant. **Cost:** one measurement in each second with an append.
- **Test.** `WriteAheadLogTest.diskThatAnotherProgramFillsRefusesMessagesWithinASecond`.
