// Checks what only the Kotlin side can get wrong: exception types, buffers and reading replies.
//
// Usage: ApiTest DIRECTORY, where DIRECTORY holds an enrolled device and the reply current.json.
@file:JvmName("ApiTest")

package onesum.test

import java.io.EOFException
import java.io.File
import java.io.InputStream
import java.net.ConnectException
import java.nio.ByteBuffer
import java.nio.ByteOrder
import kotlin.test.assertContains
import kotlin.test.assertContentEquals
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import onesum.DataType
import onesum.HttpReply
import onesum.HttpStack
import onesum.OnesumException
import onesum.Participant
import onesum.ReplyBody
import onesum.Step
import onesum.TensorSet
import onesum.awaitRound
import onesum.readReply

fun main(arguments: Array<String>) {
    with(ApiTests(File(arguments[0]))) {
        testInvalidConfigIsTyped()
        testInvalidTensorIsNamed()
        testOtherByteOrderIsRefused()
        testBufferWindowIsTheUpdate()
        testFailuresEndWithTheirCause()
        testInterruptStopsTransfer()
        testReplyIsBounded()
        testTruncatedDownloadIsKeptAndAppendedTo()
    }
    println("passed")
}

private class ApiTests(val directory: File) {
    val config = readConfig(directory)
    val participant = Participant(config)
    val request = (participant.findRound() as Step.Send).request
    val roundStack = HttpStack { HttpReply(200u, null, ReplyBody.InFile(directory.resolve("current.json").path)) }

    fun testInvalidConfigIsTyped() {
        assertFailsWith<OnesumException.InvalidConfig> { Participant(config.copy(urls = emptyList())) }
        assertFailsWith<OnesumException.InvalidCredential> { participant.installCredential(byteArrayOf(1, 2, 3)) }
    }

    fun testInvalidTensorIsNamed() {
        val elements = readBuffer(directory.resolve("tensor.bin")).putFloat(3 * Float.SIZE_BYTES, Float.NaN)
        val error = assertFailsWith<OnesumException.InvalidUpdate> { participant.quantizeFloats(elements, 1u) }
        assertEquals("tensor \"weights\" is NaN or infinite at flat index 3", error.message)

        elements.putFloat(3 * Float.SIZE_BYTES, 1e9f)
        participant.quantizeFloats(elements, 1u).use { assertEquals(mapOf(TENSOR_NAME to 1uL), it.getClippedCounts()) }
    }

    fun testOtherByteOrderIsRefused() {
        val buffer = ByteBuffer.allocateDirect(participant.getTask().dimension.toInt() * Int.SIZE_BYTES)
        participant.awaitRound(roundStack).use { assertByteOrderRefused { participant.prepareIntegers(it, buffer) } }
        TensorSet().use { assertByteOrderRefused { it.addTensor(TENSOR_NAME, DataType.FLOAT32, listOf(1u), buffer) } }
    }

    fun testBufferWindowIsTheUpdate() =
        participant.awaitRound(roundStack).use { round ->
            val byteCount = participant.getTask().dimension.toInt() * Int.SIZE_BYTES
            assertFailsWith<IllegalArgumentException> { participant.prepareIntegers(round, ByteBuffer.allocate(byteCount).order(ByteOrder.nativeOrder())) }
            val buffer = allocateBuffer(byteCount + 4)
            assertFailsWith<OnesumException.InvalidUpdate> { participant.prepareIntegers(round, buffer) }

            val step = participant.prepareIntegers(round, buffer.position(1).limit(1 + byteCount))
            assertEquals(participant.getTask().uploadBytes.toLong(), File(assertIs<Step.Send>(step).request.bodyPath!!).length())
            assertFailsWith<OnesumException.AlreadyPrepared> { participant.prepareIntegers(round, buffer) }
        }

    fun testFailuresEndWithTheirCause() {
        val error =
            assertFailsWith<OnesumException.Unavailable> {
                Participant(config.copy(maxFailureCount = 2u)).use { it.awaitRound { throw ConnectException("no route") } }
            }
        assertContains(error.message!!, "no route")
    }

    fun testInterruptStopsTransfer() {
        Thread.currentThread().interrupt()
        assertFailsWith<InterruptedException> { participant.awaitRound(roundStack) }
    }

    fun testReplyIsBounded() {
        val endlessBody = object : InputStream() { override fun read() = 0 }
        val error = assertFailsWith<OnesumException.InvalidReply> { participant.awaitRound { readReply(it, 200, { null }, endlessBody) } }
        assertContains(error.message!!, "exceeds its limit of ${request.maxReplyBytes} bytes")
    }

    fun testTruncatedDownloadIsKeptAndAppendedTo() {
        val file = directory.resolve("download")
        fun read(status: Int, contentLength: Int, vararg body: Byte) =
            readReply(request.copy(downloadPath = file.path), status, mapOf("Content-Length" to "$contentLength")::get, body.inputStream())

        assertFailsWith<EOFException> { read(200, 3, 1, 2) }
        assertIs<ReplyBody.InMemory>(read(503, 1, 9).body)
        assertIs<ReplyBody.InFile>(read(206, 1, 3).body)
        assertContentEquals(byteArrayOf(1, 2, 3), file.readBytes())
        read(200, 1, 4)
        assertContentEquals(byteArrayOf(4), file.readBytes())
    }
}
