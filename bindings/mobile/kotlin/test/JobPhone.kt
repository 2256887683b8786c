// The system and the rest of the app around the Android sample of docs/mobile.md, which scripts/build-mobile extracts.
//
// Usage: JobPhone DIRECTORY. It installs the file `credential` if there is one, and prints each event.
// A line on standard input stops the running worker.
@file:JvmName("JobPhone")

package onesum.test

import androidx.work.WorkManager
import java.io.File
import kotlin.concurrent.thread
import onesum.JobEvent
import onesum.Participant
import onesum.ParticipantConfig
import onesum.UrlConnectionStack
import onesum.runTransfer

private lateinit var appDirectory: File

const val TRAINING_SECONDS = 1u
val aggregatorUrls get() = appDirectory.resolve("urls.txt").readLines()
val enrolmentUrls get() = appDirectory.resolve("enrolment-url.txt").readLines()

fun requestAttestation(publicKey: String) = appDirectory.resolve("token.txt").readText().also { check(publicKey.length == 64) }

fun logEvent(event: JobEvent) =
    println(
        when (event) {
            is JobEvent.Saved -> "saved ${event.round}"
            is JobEvent.Checked -> event.report.run { "checked $round members=$memberCount included=$isReceiptIncluded model=$modelDigest" }
            else -> event
        },
    )

fun main(arguments: Array<String>) {
    appDirectory = File(arguments[0])
    val app = KeyboardApp().apply { rootDirectory = appDirectory }
    appDirectory.resolve("credential").takeIf { it.exists() }?.let { file ->
        val config = ParticipantConfig(app.noBackupFilesDir.resolve("onesum").path, appDirectory.resolve("trust.toml").readText(), aggregatorUrls)
        Participant(config).use { it.runTransfer(UrlConnectionStack(it.getTask()), it.installCredential(file.readBytes())) }
    }
    app.onCreate()
    val workManager = WorkManager.getInstance(app)
    thread(isDaemon = true) { generateSequence(::readLine).forEach { _ -> workManager.stopWorker() } }
    workManager.runWork { println("stopped") }
}
