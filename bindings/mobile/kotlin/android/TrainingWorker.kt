// Lets WorkManager start the runs of a job. This is the only Kotlin code that needs Android.
package onesum

import android.content.Context
import androidx.work.Constraints
import androidx.work.ExistingWorkPolicy
import androidx.work.NetworkType
import androidx.work.OneTimeWorkRequest
import androidx.work.WorkManager
import androidx.work.Worker
import androidx.work.WorkerParameters
import androidx.work.workDataOf
import java.io.File
import java.time.Duration
import java.util.concurrent.ConcurrentHashMap

private const val TASK_NAME_KEY = "task_name"

private class ScheduledJob(val job: TrainingJob, val constraints: Constraints) {
    fun enqueueRun(context: Context, delay: Duration, policy: ExistingWorkPolicy) {
        val request =
            OneTimeWorkRequest.Builder(TrainingWorker::class.java)
                .setConstraints(constraints)
                .setInitialDelay(delay)
                .setInputData(workDataOf(TASK_NAME_KEY to job.config.taskName))
                .build()
        WorkManager.getInstance(context).enqueueUniqueWork(buildWorkName(job.config.taskName), policy, request)
    }
}

/** By task name. WorkManager cannot store a function, so each process registers its jobs again. */
private val scheduledJobs = ConcurrentHashMap<String, ScheduledJob>()

private fun buildWorkName(taskName: String) = "onesum-$taskName"

/** Runs the job whenever it is due and [constraints] hold. Call it in `Application.onCreate`, which precedes every worker. */
fun TrainingJob.schedule(
    context: Context,
    constraints: Constraints = Constraints(requiredNetworkType = NetworkType.UNMETERED, requiresCharging = true),
) {
    val scheduled = ScheduledJob(this, constraints)
    scheduledJobs[config.taskName] = scheduled
    scheduled.enqueueRun(context, Duration.ZERO, ExistingWorkPolicy.KEEP)
}

/** Stops the job until the next [schedule], as when the user opts out. Its files remain. */
fun TrainingJob.cancel(context: Context) {
    synchronized(scheduledJobs) { scheduledJobs.remove(config.taskName) }
    WorkManager.getInstance(context).cancelUniqueWork(buildWorkName(config.taskName))
}

/** Executes one run, and enqueues the next. Periodic work would wait at least 15 minutes. */
class TrainingWorker(context: Context, parameters: WorkerParameters) : Worker(context, parameters) {
    private var runningThread: Thread? = null

    override fun doWork(): Result {
        val taskName = inputData.getString(TASK_NAME_KEY) ?: return Result.failure()
        val job = scheduledJobs[taskName]?.job ?: return Result.failure()
        val nextRunIn =
            try {
                synchronized(this) { runningThread = Thread.currentThread() }
                if (isStopped) return Result.retry()
                job.run(File(applicationContext.noBackupFilesDir, "onesum"))
            } catch (error: Throwable) {
                // A failure would end the job until the app's next start.
                if (error !is InterruptedException) error.printStackTrace()
                return Result.retry()
            } finally {
                // The thread returns to a pool.
                synchronized(this) { runningThread = null }
                Thread.interrupted()
            }
        // Replacing this work is atomic. A kill after appending to it would leave two chains.
        synchronized(scheduledJobs) { scheduledJobs[taskName]?.enqueueRun(applicationContext, nextRunIn, ExistingWorkPolicy.REPLACE) }
        return Result.success()
    }

    override fun onStopped() {
        synchronized(this) { runningThread?.interrupt() }
    }
}
