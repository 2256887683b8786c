# An overloaded task kept out a light task whose uploads take long to send

**Found by.** Two model-run tests of overload, on real processes.

**How it showed.** One task overloaded the replicas. Another got 26 uploads a second that each took 12 s to send, which was under a tenth of the receipts. Of its 1,300 devices, 106 missed their round in one run, and 236 were over 8 s late in another.

**Cause.** The shares of the admission window compared the tasks' uploads in progress. The light task had about 300, so it counted as the largest task, and was refused first.

**Fix.** A task is also below its share if it has fewer recent admissions than the mean, and under half of the window. The count of uploads in progress stays, since a window that is full of one task's uploads has no admissions to compare.
In one run with the fix, none of the 1,300 devices was late.

**Test.** `a_task_that_overloads_the_node_keeps_out_no_slow_uploads_of_a_light_one`. Without the fix, 299 of its 1,200 uploads are refused.
