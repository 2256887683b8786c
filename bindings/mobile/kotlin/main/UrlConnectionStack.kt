package onesum

import java.io.File
import java.net.HttpURLConnection
import java.net.URI
import java.security.KeyStore
import java.security.cert.CertificateFactory
import javax.net.ssl.HttpsURLConnection
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager

private const val CONNECT_TIMEOUT_MS = 10_000

/** Exceeds the 10 s for which an aggregator holds a request for a pending outcome. */
private const val READ_TIMEOUT_MS = 30_000

/** An [HttpStack] over [HttpURLConnection], which both Android and the JVM have. It streams bodies from their files. */
class UrlConnectionStack(private val task: TaskInfo) : HttpStack {
    private val socketFactory = buildSslContext(task).socketFactory
    private val downloadSocketFactory by lazy { buildSslContext(task, trustsPlatform = true).socketFactory }

    override fun send(request: HttpRequest): HttpReply {
        val connection = URI(request.url).toURL().openConnection() as HttpURLConnection
        try {
            if (connection is HttpsURLConnection) {
                connection.sslSocketFactory = if (connection.url.host in task.downloadHosts) downloadSocketFactory else socketFactory
            }
            connection.requestMethod = request.method
            connection.connectTimeout = CONNECT_TIMEOUT_MS
            connection.readTimeout = READ_TIMEOUT_MS
            connection.instanceFollowRedirects = false
            connection.useCaches = false
            connection.setRequestProperty("Accept-Encoding", "identity")
            request.headers.forEach { (name, value) -> connection.setRequestProperty(name, value) }
            request.bodyPath?.let { sendBody(connection, File(it)) }

            val status = connection.responseCode
            val body = if (status < 400) connection.inputStream else connection.errorStream
            return (body ?: ByteArray(0).inputStream()).use { readReply(request, status, connection::getHeaderField, it) }
        } catch (error: Exception) {
            // A connection that delivered its whole reply stays in the pool.
            connection.disconnect()
            throw error
        }
    }

    private fun sendBody(connection: HttpURLConnection, file: File) {
        connection.doOutput = true
        connection.setFixedLengthStreamingMode(file.length())
        file.inputStream().use { input -> connection.outputStream.use { input.copyTo(it, COPY_BUFFER_BYTES) } }
    }
}

/**
 * Trusts the task's private authority if it has one, and otherwise the platform's roots.
 * With [trustsPlatform] it trusts both, which is for [TaskInfo.downloadHosts].
 */
fun buildSslContext(task: TaskInfo, trustsPlatform: Boolean = false): SSLContext {
    val pem = task.tlsAuthority ?: return SSLContext.getDefault()
    val roots = CertificateFactory.getInstance("X.509").generateCertificates(pem.byteInputStream()).toMutableList()
    if (trustsPlatform) buildTrustManagers(null).filterIsInstance<X509TrustManager>().forEach { roots.addAll(it.acceptedIssuers) }
    val keyStore = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    roots.forEachIndexed { index, certificate -> keyStore.setCertificateEntry("authority-$index", certificate) }
    return SSLContext.getInstance("TLS").apply { init(null, buildTrustManagers(keyStore), null) }
}

/** Without [roots], they are the platform's. */
private fun buildTrustManagers(roots: KeyStore?) =
    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(roots) }.trustManagers
