// An app that joins the open round of the task `de`, and then verifies each round that it has joined.
//
// Usage: TaskPhone DIRECTORY. It installs the file `credential` if there is one, and otherwise enrols.
@file:JvmName("TaskPhone")

package onesum.test

import java.io.File
import onesum.Participant
import onesum.ParticipantConfig
import onesum.Step
import onesum.UrlConnectionStack
import onesum.awaitCheck
import onesum.awaitRound
import onesum.awaitTask
import onesum.runTransfer

fun main(arguments: Array<String>) {
    val directory = File(arguments[0])
    fun readText(name: String) = directory.resolve(name).readText()
    val config = ParticipantConfig(directory.resolve("state").path, readText("trust.toml"), readText("urls.txt").lines())
    val device = Participant(config.copy(enrolmentUrls = listOf(readText("enrolment-url.txt"))))
    val stack = UrlConnectionStack(device.getTask())
    val credential = directory.resolve("credential").takeIf { it.exists() }?.readBytes()
    device.runTransfer(stack, credential?.let(device::installCredential) ?: device.enroll(readText("token.txt")))
    check((device.runTransfer(stack, device.listTasks()) as Step.TasksListed).names == listOf("default", "de"))

    val task = device.awaitTask(stack, "de")
    val round = task.awaitRound(stack)
    val update = allocateBuffer(round.getDimension().toInt() * Int.SIZE_BYTES).putInt(0, round.getNumber().toInt())
    println("saved ${(task.runTransfer(stack, task.prepareIntegers(round, update)) as Step.Saved).round}")
    val rounds = task.listUploads().map { it.round }.filter { task.awaitCheck(stack, it).isReceiptIncluded }
    println("included $rounds")
}
