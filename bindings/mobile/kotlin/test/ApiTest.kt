// Checks what only the Kotlin side can get wrong: exception types, buffers and reading replies.
//
// Usage: ApiTest DIRECTORY, where DIRECTORY holds an enrolled device and the reply current.json.
@file:JvmName("ApiTest")

package onesum.test

import java.io.EOFException
import java.io.File
import java.io.InputStream
import java.net.ConnectException
import java.net.InetAddress
import java.net.ServerSocket
import java.net.SocketTimeoutException
import java.nio.ByteBuffer
import java.nio.ByteOrder
import java.time.Duration
import java.util.concurrent.CompletableFuture
import kotlin.concurrent.thread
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
import onesum.Selection
import onesum.Step
import onesum.TensorSet
import onesum.UrlConnectionStack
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
        testSilentServerEndsUploadByTimeoutOrInterrupt()
        testUploadDoesNotKeepItsConnection()
        testPostponedRoundIsAwaited()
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

    fun testSilentServerEndsUploadByTimeoutOrInterrupt() =
        ServerSocket(0, 2, InetAddress.getLoopbackAddress()).use { server ->
            // It exceeds the sockets' buffers.
            val body = directory.resolve("body").apply { writeBytes(ByteArray(32 shl 20)) }
            val upload = request.copy(method = "PUT", url = "http://127.0.0.1:${server.localPort}/", bodyPath = body.path)
            fun send(idleTimeout: Duration) = UrlConnectionStack(participant.getTask(), idleTimeout).send(upload)

            assertContains(assertFailsWith<SocketTimeoutException> { send(Duration.ofMillis(300)) }.message!!, "took no byte")
            server.accept().close()
            val sender = Thread.currentThread()
            thread {
                server.accept().getInputStream().read()
                sender.interrupt()
            }
            assertFailsWith<InterruptedException> { send(Duration.ofDays(1)) }
        }

    fun testUploadDoesNotKeepItsConnection() =
        ServerSocket(0, 1, InetAddress.getLoopbackAddress()).use { server ->
            val accepted = CompletableFuture.supplyAsync {
                server.accept().also { socket ->
                    val reader = socket.getInputStream().bufferedReader()
                    val head = generateSequence(reader::readLine).takeWhile(String::isNotEmpty).joinToString("\n")
                    reader.read()
                    socket.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: ${head.length}\r\n\r\n$head".toByteArray())
                }
            }
            val body = directory.resolve("body").apply { writeBytes(ByteArray(1)) }
            val upload = request.copy(method = "PUT", url = "http://127.0.0.1:${server.localPort}/", bodyPath = body.path)
            val (head) = assertIs<ReplyBody.InMemory>(UrlConnectionStack(participant.getTask()).send(upload).body)
            assertContains(head.decodeToString(), "Connection: close")
            // The JVM closes a kept connection after 5 s.
            accepted.get().apply { soTimeout = 2_000 }.use { assertEquals(-1, it.getInputStream().read()) }
        }

    fun testPostponedRoundIsAwaited() {
        val number = participant.awaitRound(roundStack).use { it.getNumber() }
        val selection = Selection(number, null, Duration.ZERO, Duration.ofDays(1), Duration.ofDays(1))
        assertEquals(number, participant.awaitRound(roundStack, selection).use { it.getNumber() })
        assertEquals(number, participant.awaitRound(roundStack, selection.copy(round = number - 1u)).use { it.getNumber() })

        // Only a sleep after the reply notices this interrupt.
        val stack = HttpStack { roundStack.send(it).also { Thread.currentThread().interrupt() } }
        assertFailsWith<InterruptedException> { participant.awaitRound(stack, selection.copy(round = number + 1u)) }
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
