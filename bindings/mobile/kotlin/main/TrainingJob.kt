// Drives the runs of a job. The native library makes every decision.
package onesum

import java.io.File
import java.io.IOException
import java.nio.ByteBuffer
import java.nio.ByteOrder
import java.time.Duration

/** Android stops a worker after 10 minutes. */
private val DEFAULT_TIME_LIMIT = Duration.ofMinutes(9)

/**
 * A device's whole job in one task. The functions run on the job's thread.
 *
 * [attest] returns the enrolment token for the device's public key. [train] reads the model and sets the change.
 * An exception from either is passed to [report], and the job tries again later.
 */
class TrainingJob(
    val config: JobConfig,
    private val attest: (publicKey: String) -> String? = { null },
    private val report: (JobEvent) -> Unit = {},
    private val createStack: (TaskInfo) -> HttpStack = { UrlConnectionStack(it) },
    private val train: (Training) -> Unit,
) {
    /**
     * Does all that is due, and returns the time to the next run. [directory] holds the device's key and the job's state.
     * Interrupting the thread or killing the process ends the run, and the next one continues it.
     */
    @Throws(InterruptedException::class)
    fun run(directory: File, timeLimit: Duration = DEFAULT_TIME_LIMIT): Duration =
        JobRun(directory.absolutePath, config, timeLimit).use(::executeSteps)

    private fun executeSteps(run: JobRun): Duration {
        val stack by lazy { createStack(run.getTask()) }
        var step = run.advance()
        while (true) {
            step =
                when (val current = step) {
                    is JobStep.Send -> run.sendRequest(stack, current.request)
                    is JobStep.Attest -> run.callApp { run.handleAttestation(attest(current.publicKey)) }
                    is JobStep.Train -> run.callApp { current.training.use(train).let { run.advance() } }
                    is JobStep.Report -> report(current.event).let { run.advance() }
                    is JobStep.Finish -> return current.nextRunIn
                }
        }
    }
}

/** Returns a float tensor of the round's model, in C order. It may have been published in 16 bits. */
@Throws(OnesumException::class)
fun Training.readTensor(name: String): FloatArray =
    getModel().use { model ->
        val buffer = allocateFloats(model.countElements(name).toInt())
        model.copyTensorAsFloat32(name, buffer)
        FloatArray(buffer.capacity() / Float.SIZE_BYTES).also { buffer.asFloatBuffer().get(it) }
    }

/** Sets the change of a float tensor, in C order. */
@Throws(OnesumException::class)
fun Training.setChange(name: String, change: FloatArray) =
    setChangeBytes(name, DataType.FLOAT32, allocateFloats(change.size).apply { asFloatBuffer().put(change) })

private fun allocateFloats(count: Int) = ByteBuffer.allocateDirect(count * Float.SIZE_BYTES).order(ByteOrder.nativeOrder())

private fun JobRun.sendRequest(stack: HttpStack, request: HttpRequest): JobStep {
    Thread.sleep(request.delay.toMillis())
    return try {
        handleReply(stack.send(request))
    } catch (error: IOException) {
        handleFailure(error.toString())
    }
}

/** An interrupt is no failure of the app, so the round stays selected. */
private inline fun JobRun.callApp(call: () -> JobStep): JobStep =
    try {
        call()
    } catch (error: InterruptedException) {
        throw error
    } catch (error: Exception) {
        if (Thread.interrupted()) throw InterruptedException(error.toString())
        handleFailure(error.toString())
    }
