// Converts between the library's requests and replies and those of `URLSession`.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif
#if canImport(Security)
import Security
#endif

/// The time without progress. It exceeds the 10 s for which an aggregator holds a request for an outcome.
let defaultIdleTimeout: TimeInterval = 30

func buildUrlRequest(_ request: HttpRequest, for session: URLSession) -> URLRequest {
    // The library has validated the URL.
    var urlRequest = URLRequest(url: URL(string: request.url)!, cachePolicy: .reloadIgnoringLocalCacheData)
    urlRequest.httpMethod = request.method
    urlRequest.timeoutInterval = min(session.configuration.timeoutIntervalForRequest, request.idleTimeout ?? .infinity)
    urlRequest.setValue("identity", forHTTPHeaderField: "Accept-Encoding")
    for (name, value) in request.headers { urlRequest.setValue(value, forHTTPHeaderField: name) }
    return urlRequest
}

func buildReply(_ response: URLResponse?, body: Result<ReplyBody, Error>) -> Result<HttpReply, Error> {
    body.flatMap { body in
        guard let response = response as? HTTPURLResponse else { return .failure(URLError(.badServerResponse)) }
        let (retryAfter, age) = (response.value(forHTTPHeaderField: "Retry-After"), response.value(forHTTPHeaderField: "Age"))
        return .success(HttpReply(status: UInt16(clamping: response.statusCode), retryAfter: retryAfter, body: body, age: age))
    }
}

#if canImport(Security)
/// Trusts only the task's private authority if it has one, and otherwise the platform's roots. Refuses the task's revoked certificates.
func answerChallenge(_ challenge: URLAuthenticationChallenge, for task: TaskInfo) -> (URLSession.AuthChallengeDisposition, URLCredential?) {
    guard let pem = task.tlsAuthority, let trust = challenge.protectionSpace.serverTrust else { return (.performDefaultHandling, nil) }
    // During a rotation the text has two certificates.
    let authorities = pem.components(separatedBy: "-----")
        .filter { !$0.contains("CERTIFICATE") }
        .compactMap { Data(base64Encoded: $0, options: .ignoreUnknownCharacters) }
        .compactMap { SecCertificateCreateWithData(nil, $0 as CFData) }
    let isDownloadHost = task.downloadHosts.contains(challenge.protectionSpace.host)
    guard !authorities.isEmpty,
        SecTrustSetAnchorCertificates(trust, authorities as CFArray) == errSecSuccess,
        SecTrustSetAnchorCertificatesOnly(trust, !isDownloadHost) == errSecSuccess,
        SecTrustEvaluateWithError(trust, nil),
        let chain = SecTrustCopyCertificateChain(trust) as? [SecCertificate],
        !chain.contains(where: { isRevoked(SecCertificateCopySerialNumberData($0, nil) as Data?, in: task) })
    else {
        return (.cancelAuthenticationChallenge, nil)
    }
    return (.useCredential, URLCredential(trust: trust))
}

private func isRevoked(_ serialNumber: Data?, in task: TaskInfo) -> Bool {
    task.revokedCertificates.contains { $0.drop { $0 == 0 } == serialNumber?.drop { $0 == 0 } }
}
#endif
