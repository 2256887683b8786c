package onesum

import java.io.File
import java.math.BigInteger
import java.net.HttpURLConnection
import java.net.SocketTimeoutException
import java.net.URI
import java.security.KeyStore
import java.security.cert.CertificateException
import java.security.cert.CertificateFactory
import java.security.cert.X509Certificate
import java.time.Duration
import java.util.concurrent.ExecutionException
import java.util.concurrent.FutureTask
import java.util.concurrent.TimeUnit
import java.util.concurrent.TimeoutException
import java.util.concurrent.atomic.AtomicReference
import javax.net.ssl.HttpsURLConnection
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.concurrent.thread

private const val CONNECT_TIMEOUT_MS = 10_000

private const val WRITE_CHECK_INTERVAL_MS = 250L

/**
 * An [HttpStack] over [HttpURLConnection], which both Android and the JVM have. It streams bodies from their files.
 * A request fails after [idleTimeout] without progress, which must exceed the 10 s of a wait for an outcome.
 */
class UrlConnectionStack @JvmOverloads constructor(
    private val task: TaskInfo,
    private val idleTimeout: Duration = Duration.ofSeconds(30),
) : HttpStack {
    private val socketFactory = buildSslContext(task).socketFactory
    private val downloadSocketFactory by lazy { buildSslContext(task, trustsPlatform = true).socketFactory }

    /** [HttpURLConnection] has no write timeout and ignores interrupts, so another thread uses it while this one waits. */
    override fun send(request: HttpRequest): HttpReply {
        val connection = URI(request.url).toURL().openConnection() as HttpURLConnection
        val writeStartNanos = AtomicReference<Long?>()
        val exchange = FutureTask { runExchange(connection, request, writeStartNanos) }
        thread(isDaemon = true, name = "onesum-request", block = exchange::run)
        try {
            while (true) {
                try {
                    return exchange.get(WRITE_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS)
                } catch (_: TimeoutException) {
                    if (System.nanoTime() - (writeStartNanos.get() ?: continue) > idleTimeout.toNanos()) {
                        throw SocketTimeoutException("the server took no byte of the body for ${idleTimeout.toMillis()} ms")
                    }
                }
            }
        } catch (error: Exception) {
            // A connection that delivered its whole reply stays in the pool. Closing a TLS socket can wait for a blocked write.
            exchange.cancel(true)
            thread(isDaemon = true, name = "onesum-disconnect") { runCatching(connection::disconnect) }
            throw (error as? ExecutionException)?.cause ?: error
        }
    }

    private fun runExchange(connection: HttpURLConnection, request: HttpRequest, writeStartNanos: AtomicReference<Long?>): HttpReply {
        if (connection is HttpsURLConnection) {
            connection.sslSocketFactory = if (connection.url.host in task.downloadHosts) downloadSocketFactory else socketFactory
        }
        connection.requestMethod = request.method
        connection.readTimeout = minOf(idleTimeout, request.idleTimeout ?: idleTimeout).toMillis().toInt()
        connection.connectTimeout = minOf(CONNECT_TIMEOUT_MS, connection.readTimeout)
        connection.instanceFollowRedirects = false
        connection.useCaches = false
        connection.setRequestProperty("Accept-Encoding", "identity")
        // After a reply that precedes the body, nginx announces keep-alive and closes. The next body would be lost in that connection.
        if (request.method == "PUT") connection.setRequestProperty("Connection", "close")
        request.headers.forEach { (name, value) -> connection.setRequestProperty(name, value) }
        request.bodyPath?.let { sendBody(connection, File(it), writeStartNanos) }

        val status = connection.responseCode
        val body = if (status < 400) connection.inputStream else connection.errorStream
        return (body ?: ByteArray(0).inputStream()).use {
            val reply = readReply(request, status, connection::getHeaderField, it)
            // The JVM keeps the connection unless the reply repeats `Connection: close`.
            if (request.method == "PUT") connection.disconnect()
            reply
        }
    }

    private fun sendBody(connection: HttpURLConnection, file: File, writeStartNanos: AtomicReference<Long?>) {
        connection.doOutput = true
        connection.setFixedLengthStreamingMode(file.length())
        file.inputStream().use { input ->
            connection.outputStream.use { output ->
                copyPrefix(input, output, Long.MAX_VALUE) { writeStartNanos.set(System.nanoTime()) }
            }
        }
        writeStartNanos.set(null)
    }
}

/**
 * Trusts the task's private authority if it has one, and otherwise the platform's roots. Refuses the task's revoked certificates.
 * With [trustsPlatform] it trusts both, which is for [TaskInfo.downloadHosts].
 */
fun buildSslContext(task: TaskInfo, trustsPlatform: Boolean = false): SSLContext {
    val pem = task.tlsAuthority ?: return SSLContext.getDefault()
    val roots = CertificateFactory.getInstance("X.509").generateCertificates(pem.byteInputStream()).toMutableList()
    if (trustsPlatform) roots.addAll(buildTrustManager(null).acceptedIssuers)
    val keyStore = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    roots.forEachIndexed { index, certificate -> keyStore.setCertificateEntry("authority-$index", certificate) }
    val revoked = task.revokedCertificates.map { BigInteger(1, it) }
    val trustManager = RevocationChecker(buildTrustManager(keyStore), revoked)
    return SSLContext.getInstance("TLS").apply { init(null, arrayOf(trustManager), null) }
}

/** The platform checks the host name around any such trust manager. */
private class RevocationChecker(private val inner: X509TrustManager, private val revoked: List<BigInteger>) : X509TrustManager by inner {
    override fun checkServerTrusted(chain: Array<X509Certificate>, authType: String) {
        if (chain.any { it.serialNumber in revoked }) throw CertificateException("the server's certificate is revoked")
        // A chain ends with one certificate from each of the oldest authorities, all for one key. The JDK tries only one path.
        val path = chain.dropLastWhile { it.publicKey == chain.last().publicKey }.ifEmpty { return inner.checkServerTrusted(chain, authType) }
        val attempts = chain.drop(path.size).asSequence().map { runCatching { inner.checkServerTrusted((path + it).toTypedArray(), authType) } }
        (attempts.firstOrNull { it.isSuccess } ?: attempts.first()).getOrThrow()
    }
}

/** Without [roots], they are the platform's. */
private fun buildTrustManager(roots: KeyStore?) =
    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(roots) }
        .trustManagers.filterIsInstance<X509TrustManager>().first()
