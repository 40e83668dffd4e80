# A changed key kept its old record if the update's images were in two imports

**Found by:** a model-written review of the changes for 0.6.0

**How it showed:** The record under the old key stayed quoted until a snapshot, and no later marking reached it.

**Cause:** The reader paired images within one import, and dropped the rest.

**Fix:** It sends each unpaired before image that has a commit version, as a marking of nothing, which a silo of 0.5.0 ignores. The ledger keeps it. Once a later import has reached that commit, the key is deleted unless it has an after image.
Deleting at once lost, because it hides each ordinary update's record until the next import. A snapshot, or a rejected row that may be the after image, discards the image.

**Cost:** Two ledger values for each such image. If a third import of that commit comes between an ordinary update's images, its record is absent until the second.

Images without a commit version are still dropped, and no rule can pair them. After `-U` of key 1 and, in the next import, `+U` of key 2, one feed has changed the key.
In another, two partitions were each cut inside an ordinary update, and both keys are live. The silo has the same rows, and a deletion would lose a record, which no version could protect.

**Test:** `tests/ingest/test_connectors.py::test_key_whose_images_are_in_two_imports`
