package onesum.test

import java.io.File
import java.nio.ByteBuffer
import java.nio.ByteOrder
import kotlin.test.assertContains
import kotlin.test.assertFailsWith
import onesum.DataType
import onesum.Participant
import onesum.ParticipantConfig
import onesum.QuantizedUpdate
import onesum.TensorSet

/** The only tensor of the tests' schema. */
const val TENSOR_NAME = "weights"

/** Reads the files that the Rust side of a test or benchmark wrote to [directory]. */
fun readConfig(directory: File) =
    ParticipantConfig(
        directory = directory.resolve("state").path,
        trustToml = directory.resolve("trust.toml").readText(),
        urls = directory.resolve("urls.txt").readLines(),
        schemaJson = directory.resolve("schema.json").readText(),
        downloadUrls = directory.resolve("download-urls.txt").takeIf { it.exists() }?.readLines().orEmpty(),
    )

fun allocateBuffer(byteCount: Int): ByteBuffer = ByteBuffer.allocateDirect(byteCount).order(ByteOrder.nativeOrder())

fun readBuffer(file: File): ByteBuffer = file.readBytes().let { allocateBuffer(it.size).put(it).flip() }

fun writeBuffer(file: File, buffer: ByteBuffer) = file.outputStream().use { it.channel.write(buffer) }

fun Participant.quantizeFloats(elements: ByteBuffer, weight: UInt, model: String? = null): QuantizedUpdate =
    TensorSet().use { tensors ->
        tensors.addTensor(TENSOR_NAME, DataType.FLOAT32, listOf((elements.remaining() / Float.SIZE_BYTES).toUInt()), elements)
        quantizeTensors(tensors, weight, model)
    }

fun assertByteOrderRefused(call: () -> Unit) =
    assertContains(assertFailsWith<IllegalArgumentException>(block = call).message!!, "BIG_ENDIAN")

/** Checks that [copyTo] refuses a big-endian and a read-only view of the valid [output]. */
fun assertInvalidOutputsRefused(output: ByteBuffer, copyTo: (ByteBuffer) -> Unit) {
    assertByteOrderRefused { copyTo(output.slice()) }
    val readOnlyOutput = output.asReadOnlyBuffer().order(ByteOrder.nativeOrder())
    assertContains(assertFailsWith<IllegalArgumentException> { copyTo(readOnlyOutput) }.message!!, "read-only")
}
