// The Kotlin side of bindings/python/benches/time_interfaces.py, which describes the input and output lines.
//
// Usage: TimeFeatures DIRECTORY URL...
@file:JvmName("TimeFeatures")

package onesum.test

import java.io.File
import java.lang.management.ManagementFactory
import java.time.Duration
import kotlin.system.measureNanoTime
import onesum.Participant
import onesum.ParticipantConfig
import onesum.Step
import onesum.UrlConnectionStack
import onesum.awaitModel
import onesum.awaitResult
import onesum.awaitRound
import onesum.runTransfer

fun main(arguments: Array<String>) {
    val directory = File(arguments[0])
    val floats = readBuffer(directory.resolve("tensor.bin"))
    val model = directory.resolve("model-digest.txt").readText()

    for (line in generateSequence(::readlnOrNull)) {
        val (feature, round, devicePath) = line.split(' ', limit = 3)
        val task = if (feature == "encode-noise") directory.resolve("noisy") else directory
        val config =
            ParticipantConfig(File(devicePath).parent, task.resolve("trust.toml").readText(), arguments.drop(1), task.resolve("schema.json").readText())
        Participant(config).use { participant ->
            val stack = UrlConnectionStack(participant.getTask())
            fun checkIn() = participant.runTransfer(stack, participant.checkIn(Duration.ZERO, 1_250_000u)) as Step.Selected
            fun encode() = participant.quantizeFloats(floats, 1u, model)
            when (feature) {
                "check-in" -> printTimes { checkIn() }
                "download" -> checkIn().let { printTimes { participant.awaitModel(stack, it.selection).close() } }
                "encode", "encode-noise" -> printTimes { encode().close() }
                "prepare" -> encode().use { update -> participant.awaitRound(stack).use { printTimes { participant.prepareUpdate(it, update) } } }
                "submit" ->
                    encode().use { update ->
                        printTimes { participant.awaitRound(stack).use { participant.runTransfer(stack, participant.prepareUpdate(it, update)) } }
                    }
                "check" ->
                    printTimes {
                        participant.runTransfer(stack, participant.downloadSample(round.toULong()))
                        participant.checkRound(round.toULong())
                    }
                "verify", "audit" -> printTimes { participant.awaitResult(stack, round.toULong(), fullAudit = feature == "audit").close() }
                "decode" ->
                    participant.awaitResult(stack, round.toULong()).use { result ->
                        val mean = allocateBuffer(floats.remaining())
                        printTimes { result.decodeMean().use { it.copyTensor(TENSOR_NAME, mean) } }
                    }
                else -> println()
            }
        }
    }
}

/** Counts the CPU time of this thread, which does all the work. The JVM gives that of the process only in steps of 10 ms. */
private fun printTimes(operation: () -> Unit) {
    val threads = ManagementFactory.getThreadMXBean()
    val startCpuNanoseconds = threads.currentThreadCpuTime
    val nanoseconds = measureNanoTime(operation)
    println("${nanoseconds / 1e9} ${(threads.currentThreadCpuTime - startCpuNanoseconds) / 1e9}")
}
