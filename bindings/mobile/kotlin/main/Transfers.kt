// Runs a Participant's transfers over a blocking HTTP stack, as in a WorkManager worker.
package onesum

import java.io.ByteArrayOutputStream
import java.io.EOFException
import java.io.FileOutputStream
import java.io.IOException
import java.io.InputStream
import java.io.InterruptedIOException
import java.io.OutputStream
import kotlin.random.Random

private const val COPY_BUFFER_BYTES = 64 * 1024

private const val MIN_ROUND_POLL_MS = 1_000L

/** Bounds one sleep, since a round can close early. */
private const val MAX_ROUND_POLL_MS = 60_000L

/** A blocking HTTP client. It must not follow redirects or decompress bodies. */
fun interface HttpStack {
    /** Returns a complete reply of any status. Ignores [HttpRequest.delay]. */
    @Throws(IOException::class)
    fun send(request: HttpRequest): HttpReply
}

/** Blocks until a round is open. Close the result after use. */
@Throws(OnesumException::class, InterruptedException::class)
fun Participant.awaitRound(stack: HttpStack): OpenRound = (runTransfer(stack, findRound()) as Step.RoundFound).round

/**
 * Call it at the upload time of [selection]. If an outage has postponed that round, it blocks until the same time within it.
 * If that round has closed, it returns a later one. Close the result after use.
 */
@Throws(OnesumException::class, InterruptedException::class)
fun Participant.awaitRound(stack: HttpStack, selection: Selection): OpenRound {
    val reserve = selection.deadlineIn - selection.uploadIn
    var isPostponed = false
    while (true) {
        val round = awaitRound(stack)
        val isEarlier = round.getNumber() < selection.round
        val delayMs =
            when {
                isEarlier -> round.getRemainingTime().toMillis() + Random.nextLong(MIN_ROUND_POLL_MS, 3 * MIN_ROUND_POLL_MS)
                isPostponed && round.getNumber() == selection.round -> (round.getRemainingTime() - reserve).toMillis()
                else -> 0
            }
        if (delayMs < MIN_ROUND_POLL_MS) return round
        round.close()
        Thread.sleep(if (isEarlier) minOf(delayMs, MAX_ROUND_POLL_MS) else delayMs)
        // The round's clock may be stopped, so its own delay is not repeated.
        isPostponed = isEarlier
    }
}

/** Downloads and verifies the model of a [Step.Selected]. Close the result after use. */
@Throws(OnesumException::class, InterruptedException::class)
fun Participant.awaitModel(stack: HttpStack, selection: Selection): ModelFile {
    runTransfer(stack, downloadModel(selection))
    return openModel(selection.round)
}

/** Blocks until the round has an outcome, then downloads and verifies it. Close the result after use. */
@Throws(OnesumException::class, InterruptedException::class)
fun Participant.awaitResult(stack: HttpStack, round: ULong, fullAudit: Boolean = false): RoundResult {
    runTransfer(stack, downloadResult(round, fullAudit))
    return verifyResult(round)
}

/**
 * Sends requests from [firstStep] on, and returns the first step that is not [Step.Send].
 * Interrupting the thread stops the transfer, and it can be resumed.
 */
@Throws(OnesumException::class, InterruptedException::class)
fun Participant.runTransfer(stack: HttpStack, firstStep: Step): Step {
    var step = firstStep
    while (step is Step.Send) {
        val request = step.request
        Thread.sleep(request.delay.toMillis())
        step =
            try {
                handleReply(request.id, stack.send(request))
            } catch (error: IOException) {
                handleFailure(request.id, error.toString())
            }
    }
    return step
}

/**
 * Reads a reply for an [HttpStack], within the request's size limit and into its download file if it has one.
 * [getHeader] returns the value of a reply header.
 */
@Throws(IOException::class)
fun readReply(request: HttpRequest, status: Int, getHeader: (String) -> String?, body: InputStream): HttpReply {
    // One byte beyond the limit lets the library report the excess.
    val maxBytes = request.maxReplyBytes.toLong() + 1
    val expectedBytes = minOf(getHeader("Content-Length")?.toLongOrNull() ?: 0, maxBytes)
    fun copyBody(output: OutputStream) {
        val copiedBytes = copyPrefix(body, output, maxBytes)
        // HttpURLConnection reports a connection that closed early as the end of the body.
        if (copiedBytes < expectedBytes) throw EOFException("the reply ended after $copiedBytes of $expectedBytes bytes")
    }

    val path = request.downloadPath
    val replyBody =
        if (path != null && (status == 200 || status == 206)) {
            FileOutputStream(path, status == 206).use(::copyBody)
            ReplyBody.InFile(path)
        } else {
            ReplyBody.InMemory(ByteArrayOutputStream().also(::copyBody).toByteArray())
        }
    return HttpReply(status.toUShort(), getHeader("Retry-After"), replyBody, getHeader("Age"))
}

internal fun copyPrefix(input: InputStream, output: OutputStream, maxBytes: Long, beforeWrite: () -> Unit = {}): Long {
    val buffer = ByteArray(COPY_BUFFER_BYTES)
    var copiedBytes = 0L
    while (copiedBytes < maxBytes) {
        val byteCount = input.read(buffer, 0, minOf(buffer.size.toLong(), maxBytes - copiedBytes).toInt())
        if (byteCount < 0) break
        if (Thread.currentThread().isInterrupted) throw InterruptedIOException("the request was cancelled")
        beforeWrite()
        output.write(buffer, 0, byteCount)
        copiedBytes += byteCount
    }
    return copiedBytes
}
