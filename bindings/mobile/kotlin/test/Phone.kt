// An app that joins one round and verifies it. Every launch runs the same code, and finds its
// position from the Participant's directory alone.
//
// Usage: Phone DIRECTORY java-http|url-connection WEIGHT [KILL_POINT]
// At KILL_POINT it prints "waiting" and blocks, so that the test can send SIGKILL.
@file:JvmName("Phone")

package onesum.test

import java.io.File
import java.io.FilterInputStream
import java.io.InputStream
import java.time.Duration
import onesum.DataType
import onesum.HttpStack
import onesum.ModelHasher
import onesum.OnesumException
import onesum.Participant
import onesum.RoundResult
import onesum.Step
import onesum.UrlConnectionStack
import onesum.awaitModel
import onesum.awaitResult
import onesum.awaitRound
import onesum.hashModel
import onesum.runTransfer

fun main(arguments: Array<String>) {
    val app = App(File(arguments[0]), arguments[1], arguments[2].toUInt(), arguments.getOrNull(3))
    try {
        app.run()
    } catch (error: OnesumException) {
        println("exception ${error.javaClass.simpleName}: ${error.message}")
    }
}

private class App(val directory: File, stackName: String, val weight: UInt, val killPoint: String?) {
    val participant = Participant(readConfig(directory))

    val platformStack =
        when (stackName) {
            "url-connection" -> UrlConnectionStack(participant.getTask())
            else -> JavaHttpStack(participant.getTask(), observeHalfway("half-uploaded"), observeHalfway("half-downloaded"))
        }

    val stack =
        HttpStack { request ->
            val position = request.headers["onesum-offset"] ?: request.headers["range"] ?: "-"
            println("request ${request.method} ${request.url} $position")
            platformStack.send(request).also { reply ->
                if (reply.status.toInt() in setOf(200, 206)) reachKillPoint("received-" + getResourceName(request.url))
            }
        }

    fun run() {
        if (participant.getDeviceId() == null) enrol()
        val round = participant.listUploads().firstOrNull()?.round
        participant.runTransfer(stack, if (round == null) prepareUpload() else participant.resumeUpload(round))
        reachKillPoint("saved")
        val savedRound = participant.listUploads().single().round
        val isAuditor = directory.resolve("audit").exists()
        if (isAuditor) {
            participant.runTransfer(stack, participant.downloadSample(savedRound))
            val report = participant.checkRound(savedRound)
            println("checked members=${report.memberCount} rows=${report.checkedRows.size} included=${report.isReceiptIncluded}")
        }
        participant.awaitResult(stack, savedRound, fullAudit = isAuditor).use(::saveResult)
    }

    /** Standard input and output stand in for the app's enrolment service. */
    fun enrol() {
        reachKillPoint("key-generated")
        println("enrol ${participant.getPublicKey()}")
        participant.installCredential(File(readln()).readBytes())
        reachKillPoint("enrolled")
    }

    /** Checks in, and returns the digest of the downloaded model. */
    fun fetchModel(): String {
        val step = participant.runTransfer(stack, participant.checkIn(Duration.ZERO, uplinkBytesPerSecond = 1_250_000u))
        val selection = (step as Step.Selected).selection
        check(selection.opensIn.isZero && selection.uploadIn < selection.deadlineIn)
        return participant.awaitModel(stack, selection).use { model ->
            val tensor = model.listTensors().single()
            val elements = allocateBuffer(tensor.byteCount.toInt()).also { model.copyTensor(tensor.name, it) }
            assertInvalidOutputsRefused(elements) { model.copyTensor(tensor.name, it) }
            val hasher = ModelHasher().apply { addTensor(tensor.name, DataType.FLOAT32, tensor.shape.map { it.toUInt() }, elements) }
            check(hasher.computeDigest(model.getSettings()!!.toByteArray()) == model.getDigest())
            check(hashModel(readBuffer(File(model.getPath()))) == model.getDigest())
            model.getDigest()
        }
    }

    fun prepareUpload(): Step {
        val model = fetchModel()
        return participant.awaitRound(stack).use { round ->
            check(participant.isSelected(round) && round.acceptsModel(model))
            val trainingToken = participant.beginTraining()
            participant.quantizeFloats(readBuffer(directory.resolve("tensor.bin")), weight, model).use { update ->
                reachKillPoint("quantized")
                println("preparing")
                participant.prepareUpdate(round, update, trainingToken).also { reachKillPoint("prepared") }
            }
        }
    }

    fun saveResult(result: RoundResult) {
        if (result.getAbortReason() == null) {
            check(result.getModelDigest() == participant.openModel(result.getRound()).use { it.getDigest() })
            val sum = allocateBuffer(participant.getTask().dimension.toInt() * Long.SIZE_BYTES)
            assertInvalidOutputsRefused(sum, result::copySum)
            result.copySum(sum)
            writeBuffer(directory.resolve("sum.bin"), sum)
            val mean = allocateBuffer(directory.resolve("tensor.bin").length().toInt())
            result.decodeMean().use {
                assertInvalidOutputsRefused(mean) { output -> it.copyTensor(TENSOR_NAME, output) }
                it.copyTensor(TENSOR_NAME, mean)
            }
            writeBuffer(directory.resolve("mean.bin"), mean)
        }
        println(
            "verified round=${result.getRound()} members=${result.getMemberCount()} abort=${result.getAbortReason()} " +
                "included=${result.isReceiptIncluded()} audited=${result.isAudited()}",
        )
    }

    fun reachKillPoint(name: String) {
        if (name != killPoint) return
        println("waiting")
        // The end of standard input means that the test has died.
        readlnOrNull()
        Runtime.getRuntime().halt(1)
    }

    fun observeHalfway(name: String): (InputStream, Long) -> InputStream = { source, totalBytes ->
        object : FilterInputStream(source) {
            var readBytes = 0L

            override fun read(buffer: ByteArray, offset: Int, length: Int): Int {
                if (readBytes >= totalBytes / 2) reachKillPoint(name)
                return super.read(buffer, offset, minOf(length, 16 * 1024)).also { readBytes += it }
            }
        }
    }
}

/** Maps `.../rounds/7/updates/ID` to `updates`, and `.../rounds/current` to `current`. */
private fun getResourceName(url: String): String {
    val segments = url.substringAfter("/rounds/").substringBefore('?').split('/')
    return segments.getOrElse(1) { segments[0] }
}
