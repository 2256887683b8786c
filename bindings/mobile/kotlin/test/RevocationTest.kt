// Usage: RevocationTest DIRECTORY. It prints the status of a request to each URL, or why the TLS handshake failed.
//
// It first finds the open round, and so learns the policy, from any aggregator.
@file:JvmName("RevocationTest")

package onesum.test

import java.io.File
import java.time.Duration
import javax.net.ssl.SSLHandshakeException
import onesum.HttpRequest
import onesum.Participant
import onesum.UrlConnectionStack
import onesum.awaitRound

fun main(arguments: Array<String>) {
    val hosts = File(arguments[0], "hosts").apply { writeText("127.0.0.1 localhost other.test\n") }
    System.setProperty("jdk.net.hosts.file", hosts.path)
    val config = readConfig(File(arguments[0]))
    val participant = Participant(config)
    participant.awaitRound(UrlConnectionStack(participant.getTask())).close()
    val stack = UrlConnectionStack(participant.getTask())
    for (url in arguments.drop(1)) {
        val request = HttpRequest("", Duration.ZERO, "GET", "${url}readyz", emptyMap(), null, null, 1_000u)
        println(runCatching { stack.send(request).status }.getOrElse { (it as SSLHandshakeException).message })
    }
}
