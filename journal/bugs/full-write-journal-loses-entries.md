# A gateway with a full disk lost the history entries beyond about 2,000

**Found by:** a review of [the first fix](full-gateway-disk-loses-history-entries.md).

**How it showed:** Once `unsaved-writes` was full, further entries were only in memory. The restart that enlarges the disk removed those answers from their cases.

**Cause:** A failed append to that file was only logged.

**Fix:** The gateway refuses a question, a second answer or a watch's check as `storage_failed`, before it is sent, once the file is half full or an append has failed. The other half is for the requests in progress.

**Cost:** The file has 2 MiB, and a disk that stays full stops questions after about 2,000. If a copy-on-write file system refuses the overwrite, the requests then in progress still depend on the process.

**Test:** `test_full_disk_refuses_questions_before_it_would_lose_their_entries` in `tests/gateway/test_history_faults.py`.
