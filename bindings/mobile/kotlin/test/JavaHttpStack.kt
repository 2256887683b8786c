package onesum.test

import java.io.FileInputStream
import java.io.File
import java.io.InputStream
import java.net.URI
import java.net.http.HttpClient
import java.net.http.HttpRequest.BodyPublishers
import java.net.http.HttpResponse.BodyHandlers
import onesum.HttpReply
import onesum.HttpRequest
import onesum.HttpStack
import onesum.TaskInfo
import onesum.buildSslContext
import onesum.readReply

/** An [HttpStack] over `java.net.http`. [wrapUpload] and [wrapDownload] see the large bodies, with their sizes. */
class JavaHttpStack(
    task: TaskInfo,
    private val wrapUpload: (InputStream, Long) -> InputStream,
    private val wrapDownload: (InputStream, Long) -> InputStream,
) : HttpStack {
    private val client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(buildSslContext(task)).build()

    override fun send(request: HttpRequest): HttpReply {
        val publisher =
            request.bodyPath?.let(::File)?.let { file ->
                if ("/updates/" !in request.url) return@let BodyPublishers.ofFile(file.toPath())
                val stream = BodyPublishers.ofInputStream { wrapUpload(FileInputStream(file), file.length()) }
                BodyPublishers.fromPublisher(stream, file.length())
            }
        val builder = java.net.http.HttpRequest.newBuilder(URI(request.url)).method(request.method, publisher ?: BodyPublishers.noBody())
        request.headers.forEach(builder::header)
        val response = client.send(builder.build(), BodyHandlers.ofInputStream())
        val getHeader = { name: String -> response.headers().firstValue(name).orElse(null) }
        return response.body().use { body ->
            val observedBody = if (request.downloadPath == null) body else wrapDownload(body, getHeader("Content-Length")!!.toLong())
            readReply(request, response.statusCode(), getHeader, observedBody)
        }
    }
}
