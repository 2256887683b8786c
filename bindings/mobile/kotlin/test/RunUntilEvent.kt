// The Kotlin side of bindings/python/benches/phone_bytes.py.
//
// Usage: RunUntilEvent DIRECTORY URL EVENT. It runs the manual's training in one run, until EVENT.
@file:JvmName("RunUntilEvent")

package onesum.test

import java.io.File
import java.time.Duration
import kotlin.system.exitProcess
import onesum.JobConfig
import onesum.JobEvent
import onesum.TrainingJob

fun main(arguments: Array<String>) {
    val (directory, url, lastEvent) = arguments
    val config = JobConfig(File(directory, "trust.toml").readText(), listOf(url), trainingSeconds = 0u)
    fun report(event: JobEvent) {
        check(event is JobEvent.Saved || event is JobEvent.Checked) { event }
        if (event.javaClass.simpleName == lastEvent) exitProcess(0)
    }
    // The short limit brings the upload time forward.
    TrainingJob(config, report = ::report, train = ::trainModel).run(File(directory, "phone"), Duration.ofSeconds(60))
    error("the run has ended without the event $lastEvent")
}
