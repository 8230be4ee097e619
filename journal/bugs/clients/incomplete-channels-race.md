# A read of the device stream failed when a channel became current

- **Found by** a model: `HistoryFloorTest` failed once with `NoSuchElementException`.
- **Cause.** `IncompleteChannels.getChannels` passed a concurrent sorted set to `TreeSet`'s constructor, which reads the size first and then
  that many elements. The protocol thread removed one in between.
- **Fix.** The copy adds one element at a time. No other concurrent sorted collection is copied that way. There is no cost.
- **Test.** `IncompleteChannelsTest`.
