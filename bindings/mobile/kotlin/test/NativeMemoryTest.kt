// Checks that native code never touches memory that is freed or read-only.
//
// Usage: NativeMemoryTest DIRECTORY CASE, where DIRECTORY holds an enrolled device. A failure may crash the JVM.
@file:JvmName("NativeMemoryTest")

package onesum.test

import java.io.File
import java.lang.ref.Reference
import kotlin.concurrent.thread
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import onesum.Participant
import onesum.TensorSet
import onesum.hashModel

/** Above the C allocator's threshold for a mapping of its own, so that a read after `free` faults. */
private const val BUFFER_BYTES = 48 shl 20

fun main(arguments: Array<String>) {
    when (arguments[1]) {
        "unreachable-buffer" -> testBufferOutlivesCall()
        "closed-argument" -> testClosedArgumentIsRefused(File(arguments[0]))
        else -> error("unknown case ${arguments[1]}")
    }
    println("passed")
}

private fun testBufferOutlivesCall() {
    val expected = allocateBuffer(BUFFER_BYTES).let { buffer -> hashModel(buffer).also { Reference.reachabilityFence(buffer) } }
    // Only compiled code drops a reference after its last use.
    repeat(100_000) { hashZeros(1) }
    thread(isDaemon = true) {
        while (true) {
            System.gc()
            Thread.sleep(1)
        }
    }
    repeat(40) { assertEquals(expected, hashZeros(BUFFER_BYTES)) }
}

private fun hashZeros(byteCount: Int) = hashModel(allocateBuffer(byteCount))

private fun testClosedArgumentIsRefused(directory: File) =
    Participant(readConfig(directory)).use { participant ->
        val tensors = TensorSet().apply { close() }
        assertFailsWith<IllegalStateException> { participant.quantizeTensors(tensors, 1u, null) }
    }
