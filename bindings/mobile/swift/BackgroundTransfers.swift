import Foundation
import Security

/// Runs a `Participant`'s transfers in a background `URLSession`, so that they go on while the app is
/// suspended or terminated. Create one at every launch, with the same identifier.
public final class BackgroundTransfers: NSObject, URLSessionDataDelegate, URLSessionDownloadDelegate, @unchecked Sendable {
    /// Receives the last step or the error of each transfer, on the session's queue.
    public typealias Completion = @Sendable (BackgroundTransfers, Result<Step, Error>) -> Void

    private let participant: Participant
    private let completion: Completion
    private var session: URLSession!

    // Only the session's serial queue uses these. Replies are keyed by task identifier.
    private var replyBytes: [Int: Data] = [:]
    private var replyFiles: [Int: URL] = [:]
    private var eventsHandler: (@Sendable () -> Void)?

    /// The same as `HttpRequest.maxReplyBytes` of an upload, which a later launch no longer has.
    private static let maxUploadReplyBytes = 64 << 10

    public init(participant: Participant, identifier: String, completion: @escaping Completion) {
        self.participant = participant
        self.completion = completion
        super.init()
        session = URLSession(configuration: .background(withIdentifier: identifier), delegate: self, delegateQueue: nil)
    }

    /// Starts a transfer from a step that the participant returned.
    public func start(_ step: Step, after extraDelay: TimeInterval = 0) {
        guard case .send(let request) = step else {
            session.delegateQueue.addOperation { self.completion(self, .success(step)) }
            return
        }
        // The library has validated the URL.
        var urlRequest = URLRequest(url: URL(string: request.url)!, cachePolicy: .reloadIgnoringLocalCacheData)
        urlRequest.httpMethod = request.method
        // The system resumes downloads by itself, so the reply must be the whole file.
        urlRequest.allHTTPHeaderFields = request.headers.filter { $0.key != "range" }

        // Only upload and download tasks outlive the app.
        let task: URLSessionTask
        if let path = request.bodyPath {
            task = session.uploadTask(with: urlRequest, fromFile: URL(fileURLWithPath: path))
        } else {
            task = session.downloadTask(with: urlRequest)
        }
        task.taskDescription = request.id
        task.earliestBeginDate = Date(timeIntervalSinceNow: request.delay + extraDelay)
        task.resume()
    }

    /// Resumes each pending upload, unless the system is still running tasks of this session.
    /// Call it at launch: a forced quit cancels the session's tasks.
    public func resumePendingUploads() {
        session.getAllTasks { tasks in
            guard tasks.isEmpty else { return }
            self.advance { try self.participant.listUploads().filter { $0.status == .pending }.map { try self.participant.resumeUpload(round: $0.round) } }
        }
    }

    /// Call it from `application(_:handleEventsForBackgroundURLSession:completionHandler:)`.
    public func setEventsHandler(_ handler: @escaping @Sendable () -> Void) {
        session.delegateQueue.addOperation { self.eventsHandler = handler }
    }

    public func urlSession(_ session: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        // One byte beyond the limit lets the library report the excess.
        let bytes = replyBytes[dataTask.taskIdentifier, default: Data()] + data
        replyBytes[dataTask.taskIdentifier] = Data(bytes.prefix(Self.maxUploadReplyBytes + 1))
    }

    public func urlSession(_ session: URLSession, downloadTask: URLSessionDownloadTask, didFinishDownloadingTo location: URL) {
        // The system deletes `location` when this method returns.
        let file = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString)
        if (try? FileManager.default.moveItem(at: location, to: file)) != nil {
            replyFiles[downloadTask.taskIdentifier] = file
        }
    }

    public func urlSession(_ session: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        let bytes = replyBytes.removeValue(forKey: task.taskIdentifier) ?? Data()
        let file = replyFiles.removeValue(forKey: task.taskIdentifier)
        defer { if let file { try? FileManager.default.removeItem(at: file) } }
        guard let requestId = task.taskDescription else { return }

        let body: ReplyBody = file.map { .inFile(path: $0.path) } ?? .inMemory(bytes: bytes)
        // An upload's reply is lost if the app was terminated between its body and this call.
        let hasBody = file != nil || !bytes.isEmpty
        advance {
            guard error == nil, let response = task.response as? HTTPURLResponse, hasBody || response.statusCode == 204 else {
                return [try participant.handleFailure(requestId: requestId, reason: error?.localizedDescription ?? "the reply has no body")]
            }
            let reply = HttpReply(status: UInt16(clamping: response.statusCode), retryAfter: response.value(forHTTPHeaderField: "Retry-After"), body: body)
            return [try participant.handleReply(requestId: requestId, reply: reply)]
        }
    }

    /// Trusts only the task's private authority if it has one, and otherwise the platform's roots.
    public func urlSession(
        _ session: URLSession,
        didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        guard let pem = participant.getTask().tlsAuthority, let trust = challenge.protectionSpace.serverTrust else {
            return completionHandler(.performDefaultHandling, nil)
        }
        let base64 = pem.split(whereSeparator: \.isNewline).filter { !$0.hasPrefix("-----") }.joined()
        let isDownloadHost = participant.getTask().downloadHosts.contains(challenge.protectionSpace.host)
        guard let der = Data(base64Encoded: base64),
            let authority = SecCertificateCreateWithData(nil, der as CFData),
            SecTrustSetAnchorCertificates(trust, [authority] as CFArray) == errSecSuccess,
            SecTrustSetAnchorCertificatesOnly(trust, !isDownloadHost) == errSecSuccess,
            SecTrustEvaluateWithError(trust, nil)
        else {
            return completionHandler(.cancelAuthenticationChallenge, nil)
        }
        completionHandler(.useCredential, URLCredential(trust: trust))
    }

    public func urlSessionDidFinishEvents(forBackgroundURLSession session: URLSession) {
        if let handler = eventsHandler { DispatchQueue.main.async(execute: handler) }
        eventsHandler = nil
    }

    private func advance(_ computeSteps: () throws -> [Step]) {
        do {
            for step in try computeSteps() { start(step) }
        } catch {
            completion(self, .failure(error))
        }
    }
}
