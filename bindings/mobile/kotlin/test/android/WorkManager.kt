// A test double of WorkManager 2.9 for one unique work. Like the real one, it keeps the work across a kill,
// runs it again after a stop, and stops a running worker that is replaced.
package androidx.work

import android.content.Context
import java.time.Duration

enum class NetworkType { NOT_REQUIRED, UNMETERED }

enum class ExistingWorkPolicy { KEEP, REPLACE }

class Constraints(val requiredNetworkType: NetworkType = NetworkType.NOT_REQUIRED, val requiresCharging: Boolean = false)

class Data(internal val entry: Pair<String, String>) {
    fun getString(key: String): String? = entry.second.takeIf { entry.first == key }
}

fun workDataOf(entry: Pair<String, String>) = Data(entry)

class WorkerParameters(internal val inputData: Data)

abstract class Worker(val applicationContext: Context, parameters: WorkerParameters) {
    val inputData = parameters.inputData

    @Volatile
    var isStopped = false
        internal set

    abstract fun doWork(): Result

    open fun onStopped() {}

    class Result private constructor(internal val needsRetry: Boolean) {
        companion object {
            fun success() = Result(false)

            fun failure() = Result(false)

            fun retry() = Result(true)
        }
    }
}

class OneTimeWorkRequest private constructor(internal val fields: List<String>) {
    class Builder(private val workerClass: Class<out Worker>) {
        private var delay = Duration.ZERO
        private lateinit var inputData: Data

        fun setConstraints(constraints: Constraints) = apply { check(constraints.requiresCharging) }

        fun setInitialDelay(duration: Duration) = apply { delay = duration }

        fun setInputData(data: Data) = apply { inputData = data }

        fun build() = OneTimeWorkRequest(listOf("${System.currentTimeMillis() + delay.toMillis()}", workerClass.name) + inputData.entry.toList())
    }
}

class WorkManager private constructor(private val context: Context) {
    private val workFile = context.rootDirectory.resolve("work")

    @Volatile
    private var runningWorker: Worker? = null

    fun enqueueUniqueWork(name: String, policy: ExistingWorkPolicy, request: OneTimeWorkRequest) {
        if (policy == ExistingWorkPolicy.KEEP && workFile.exists()) return
        stopWorker()
        context.rootDirectory.resolve("$name.new").apply { writeText(request.fields.joinToString("\n")) }.renameTo(workFile)
    }

    fun cancelUniqueWork(@Suppress("UNUSED_PARAMETER") name: String) {
        workFile.delete()
        stopWorker()
    }

    /** As when a constraint no longer holds. */
    fun stopWorker() {
        runningWorker?.apply { isStopped = true }?.onStopped()
    }

    /** Runs the work whenever it is due, until none is left. Calls [onStop] after a worker that the system has stopped. */
    fun runWork(onStop: () -> Unit) {
        while (workFile.exists()) {
            val fields = workFile.readLines()
            val (startMs, className, key, value) = fields
            Thread.sleep(maxOf(0, startMs.toLong() - System.currentTimeMillis()))
            val constructor = Class.forName(className).getConstructor(Context::class.java, WorkerParameters::class.java)
            val worker = constructor.newInstance(context, WorkerParameters(Data(key to value))) as Worker
            runningWorker = worker
            val result = worker.doWork()
            runningWorker = null
            check(!Thread.interrupted()) { "the worker has left its thread interrupted" }
            when {
                result.needsRetry -> check(worker.isStopped) { "the worker has thrown" }.also { onStop() }
                !worker.isStopped -> workFile.delete()
            }
        }
    }

    companion object {
        private var instance: WorkManager? = null

        @Synchronized
        fun getInstance(context: Context) = instance ?: WorkManager(context).also { instance = it }
    }
}
