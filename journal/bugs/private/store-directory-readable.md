# An existing `store/` stayed readable for all users

Found by a tester, a model: `scripts/bugs/access/store_directory_readable.py`.

An operator created `store/` with mode 755 before the first start, and another user read a payload from it.

**Cause.** `StoreLock` restricted only a directory that it had just created.

**Fix.** Every start sets mode 700 if others have any access, and fails if it cannot. The cost: the node's user must own such a mount point.

**Test.** `StoreOwnerTest.restrictsExistingDirectoryToItsOwner`.
