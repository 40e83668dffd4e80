# A silo ignored a SIGTERM that arrived while its boot ended

**Found by:** a model-written load with disk faults. Release 0.5.0 has it too.

**How it showed:** An administrator stopped a process whose disk hung, after its standby had taken over. When the disk returned, the process became a standby that was in sync.

**Cause:** The boot read its stop event once, before it closed its files, which takes as long as the disk hangs. The next boot had a new event.

**Fix:** The event is read after the event loop has ended. That also covers a fenced boot of a pair, and a single silo that restarts its boot for a damaged segment.

**Cost:** None.

**Test:** `tests/silo/test_stop_signal.py`.
