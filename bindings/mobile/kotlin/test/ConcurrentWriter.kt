// Prepares an update while another thread writes to its buffer, and prints the upload's entry.
//
// Usage: ConcurrentWriter DIRECTORY, where DIRECTORY holds an enrolled device and the reply current.json.
@file:JvmName("ConcurrentWriter")

package onesum.test

import java.io.File
import java.util.concurrent.atomic.AtomicInteger
import kotlin.concurrent.thread
import onesum.HttpReply
import onesum.Participant
import onesum.ReplyBody
import onesum.Step
import onesum.awaitRound

fun main(arguments: Array<String>) {
    val directory = File(arguments[0])
    val participant = Participant(readConfig(directory))
    val buffer = allocateBuffer(participant.getTask().dimension.toInt() * Int.SIZE_BYTES)
    val writeCount = AtomicInteger()
    thread(isDaemon = true) { while (true) buffer.putInt(0, writeCount.incrementAndGet()) }
    val round = participant.awaitRound { HttpReply(200u, null, ReplyBody.InFile(directory.resolve("current.json").path)) }
    val request = (participant.prepareIntegers(round, buffer) as Step.Send).request
    println(request.headers.getValue("onesum-entry"))
    println(request.bodyPath)
}
