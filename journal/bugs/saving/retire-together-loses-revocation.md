# Two retiring devices confirmed a revocation to each other

- **Found by:** The tester of the revocation fixes, a model (`operator/retire_together_loses_revocation`).
- **How it showed:** Two linked devices had the only copies of a revocation. `baltic retire` exited with 0 on both, and the revocation was lost.
- **Cause:** [The first fix](retire-loses-revocation.md) accepted any neighbor.
- **Fix:** `Hello` tells whether its sender retires, and a retiring device counts only neighbors that do not.
- **Cost:** Two bytes in a retiring device's `Hello`. Earlier releases cannot retire, and ignore the field.
- **Test:** `SpreadConfirmationTest.retiringDevicesConfirmNoRevocationToEachOther`.
