# A restore made no progress over a slow link

**Found by.** A model-run test of the operator's commands.

**How it showed.** At 40 or 60 Mbit/s to the stores, every attempt to restore files of 8 MB failed after 11 s, and wrote nothing.

**Cause.** Each write had 10 s, plus 1 s for each 4 MiB. Twelve writes shared the link equally, so all expired together.

**Fix.** When a command's write exceeds that time, the command lists the blob's directory at that store. While the store answers, the write may take up to 1 s for each 16 KiB. That covers every command that writes blobs, and S3 too.
A retry with one blob at a time would only have lowered the threshold to about 17 Mbit/s. Detecting a stall needs the progress of an upload, which the S3 client does not report.

**Cost.** A store that answers listings but never completes a write holds a command's write of 8 MB for 8 minutes instead of 11 s, if the command needs that store. A silent one takes 21 s. Nodes are unchanged.
That wait is bounded, and loses nothing. Any shorter bound would fail the slowest links again, which a command cannot tell from such a store.

**Test.** `a_command_waits_for_a_slow_write_only_while_its_store_answers` in `onesum-storage`. The script that showed the bug then wrote all 24 copies at 40 Mbit/s.
