import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif
#if canImport(Security)
import Security
#endif

/// Runs a `Participant`'s transfers. Create one at every launch, with the same identifier.
///
/// They start in an ordinary `URLSession`, because the system can delay each task of a background session by
/// minutes. `moveToBackground` hands them to one, so that they go on while the app is suspended or terminated.
public final class BackgroundTransfers: NSObject, URLSessionDataDelegate, URLSessionDownloadDelegate, @unchecked Sendable {
    /// Receives the last step or the error of each transfer, on the sessions' queue.
    public typealias Completion = @Sendable (BackgroundTransfers, Result<Step, Error>) -> Void

    private let participant: Participant
    private let completion: Completion
    private let queue = OperationQueue()
    private var foregroundSession: URLSession!
    private var backgroundSession: URLSession!

    // Only the serial queue uses these. They are keyed by task identifier.
    private var foregroundRequests: [Int: ForegroundRequest] = [:]
    private var replyBytes: [Int: Data] = [:]
    private var replyFiles: [Int: URL] = [:]
    private var eventsHandler: (@Sendable () -> Void)?

    /// The same as `HttpRequest.maxReplyBytes` of an upload, which a later launch no longer has.
    private static let maxUploadReplyBytes = 64 << 10

    /// `configure` can change both sessions' settings, such as the timeouts or `allowsCellularAccess`.
    public init(
        participant: Participant,
        identifier: String,
        configure: (URLSessionConfiguration) -> Void = { _ in },
        completion: @escaping Completion
    ) {
        self.participant = participant
        self.completion = completion
        super.init()
        queue.maxConcurrentOperationCount = 1

        let foreground = URLSessionConfiguration.ephemeral
        #if canImport(Darwin)
        let background = URLSessionConfiguration.background(withIdentifier: identifier)
        #else
        let background = URLSessionConfiguration.ephemeral
        #endif
        // A background session retries a silent host by itself until this timeout, by default for seven days.
        background.timeoutIntervalForResource = 180
        for configuration in [foreground, background] {
            // The time without progress. It exceeds the 10 s for which an aggregator holds a request for an outcome.
            configuration.timeoutIntervalForRequest = 30
            configure(configuration)
        }
        foregroundSession = URLSession(configuration: foreground, delegate: self, delegateQueue: queue)
        backgroundSession = URLSession(configuration: background, delegate: self, delegateQueue: queue)
    }

    /// Starts a transfer from a step that the participant returned.
    public func start(_ step: Step, after extraDelay: TimeInterval = 0) {
        queue.addOperation { self.advance(in: self.foregroundSession, after: extraDelay) { [step] } }
    }

    /// Continues the running transfers in the background session. Call it when the app's running time ends.
    public func moveToBackground(completionHandler: @escaping @Sendable () -> Void = {}) {
        queue.addOperation {
            let requests = self.foregroundRequests.values
            self.foregroundRequests = [:]
            for running in requests {
                running.task.cancel()
                self.sendInBackground(running.request, at: running.startDate)
            }
            completionHandler()
        }
    }

    /// Resumes each pending upload that has no running request. Call it at launch: a forced quit cancels all tasks.
    ///
    /// With `includingSaved`, each saved upload whose round has no running request ends with `saved` again, until
    /// `deleteRound`. The app can then resume the download of its result.
    public func resumePendingUploads(includingSaved: Bool = false) {
        backgroundSession.getAllTasks { tasks in
            let backgroundUrls = tasks.compactMap { $0.originalRequest?.url?.absoluteString }
            self.queue.addOperation {
                let urls = backgroundUrls + self.foregroundRequests.values.map(\.request.url)
                self.advance(in: self.foregroundSession) {
                    try self.participant.listUploads()
                        .filter { upload in
                            let path = "/rounds/\(upload.round)/" + (upload.status == .pending ? "updates/" : "")
                            let isUnfinished = upload.status == .pending || (includingSaved && upload.status == .saved)
                            return isUnfinished && !urls.contains { $0.contains(path) }
                        }
                        .map { try self.participant.resumeUpload(round: $0.round) }
                }
            }
        }
    }

    /// Call it from `application(_:handleEventsForBackgroundURLSession:completionHandler:)`.
    public func setEventsHandler(_ handler: @escaping @Sendable () -> Void) {
        queue.addOperation { self.eventsHandler = handler }
    }

    public func urlSession(_ session: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        if session === foregroundSession {
            foregroundRequests[dataTask.taskIdentifier]?.appendToReply(data)
        } else {
            // One byte beyond the limit lets the library report the excess.
            let bytes = replyBytes[dataTask.taskIdentifier, default: Data()] + data
            replyBytes[dataTask.taskIdentifier] = Data(bytes.prefix(Self.maxUploadReplyBytes + 1))
        }
    }

    public func urlSession(_ session: URLSession, downloadTask: URLSessionDownloadTask, didFinishDownloadingTo location: URL) {
        // The system deletes `location` when this method returns.
        let file = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString)
        if (try? FileManager.default.moveItem(at: location, to: file)) != nil {
            replyFiles[downloadTask.taskIdentifier] = file
        }
    }

    public func urlSession(_ session: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        if session === foregroundSession {
            // A request that has moved to the background has no entry.
            guard let running = foregroundRequests.removeValue(forKey: task.taskIdentifier) else { return }
            return finishRequest(running.request.id, in: session, response: task.response, body: running.finishReply(after: error))
        }
        let bytes = replyBytes.removeValue(forKey: task.taskIdentifier) ?? Data()
        let file = replyFiles.removeValue(forKey: task.taskIdentifier)
        defer { if let file { try? FileManager.default.removeItem(at: file) } }
        guard let requestId = task.taskDescription else { return }

        let body: ReplyBody = file.map { .inFile(path: $0.path) } ?? .inMemory(bytes: bytes)
        // An upload's reply is lost if the app was terminated between its body and this call.
        let hasBody = file != nil || !bytes.isEmpty || (task.response as? HTTPURLResponse)?.statusCode == 204
        let failure = error ?? (hasBody ? nil : URLError(.zeroByteResource))
        finishRequest(requestId, in: session, response: task.response, body: failure.map { .failure($0) } ?? .success(body))
    }

    /// Refuses every redirect. A background session follows them without asking.
    public func urlSession(
        _ session: URLSession,
        task: URLSessionTask,
        willPerformHTTPRedirection response: HTTPURLResponse,
        newRequest request: URLRequest,
        completionHandler: @escaping @Sendable (URLRequest?) -> Void
    ) {
        completionHandler(nil)
    }

    #if canImport(Security)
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
    #endif

    private func finishRequest(_ requestId: String, in session: URLSession, response: URLResponse?, body: Result<ReplyBody, Error>) {
        advance(in: session) {
            switch (body, response as? HTTPURLResponse) {
            case (.success(let body), let response?):
                let retryAfter = response.value(forHTTPHeaderField: "Retry-After")
                let age = response.value(forHTTPHeaderField: "Age")
                let reply = HttpReply(status: UInt16(clamping: response.statusCode), retryAfter: retryAfter, body: body, age: age)
                return [try participant.handleReply(requestId: requestId, reply: reply)]
            case (.success, nil):
                return [try participant.handleFailure(requestId: requestId, reason: "the reply is not HTTP")]
            case (.failure(let error), _):
                return [try participant.handleFailure(requestId: requestId, reason: error.localizedDescription)]
            }
        }
    }

    private func advance(in session: URLSession, after extraDelay: TimeInterval = 0, _ computeSteps: () throws -> [Step]) {
        do {
            for step in try computeSteps() {
                guard case .send(let request) = step else {
                    completion(self, .success(step))
                    continue
                }
                let startDate = Date(timeIntervalSinceNow: request.delay + extraDelay)
                if session === foregroundSession {
                    sendInForeground(request, at: startDate)
                } else {
                    sendInBackground(request, at: startDate)
                }
            }
        } catch {
            completion(self, .failure(error))
        }
    }

    private func sendInForeground(_ request: HttpRequest, at startDate: Date) {
        let urlRequest = buildUrlRequest(request, for: foregroundSession)
        let task: URLSessionTask =
            request.bodyPath.map { foregroundSession.uploadTask(with: urlRequest, fromFile: URL(fileURLWithPath: $0)) }
            ?? foregroundSession.dataTask(with: urlRequest)
        foregroundRequests[task.taskIdentifier] = ForegroundRequest(request: request, task: task, startDate: startDate)
        resumeTask(task, at: startDate)
    }

    private func sendInBackground(_ request: HttpRequest, at startDate: Date) {
        let urlRequest = buildUrlRequest(request, for: backgroundSession)
        // Only upload and download tasks outlive the app.
        let task: URLSessionTask =
            request.bodyPath.map { backgroundSession.uploadTask(with: urlRequest, fromFile: URL(fileURLWithPath: $0)) }
            ?? backgroundSession.downloadTask(with: urlRequest)
        task.taskDescription = request.id
        #if canImport(Darwin)
        task.earliestBeginDate = startDate
        task.resume()
        #else
        resumeTask(task, at: startDate)
        #endif
    }

    /// A task that is cancelled meanwhile stays cancelled.
    private func resumeTask(_ task: URLSessionTask, at startDate: Date) {
        DispatchQueue.global().asyncAfter(wallDeadline: .now() + max(0, startDate.timeIntervalSinceNow)) { task.resume() }
    }

    private func buildUrlRequest(_ request: HttpRequest, for session: URLSession) -> URLRequest {
        // The library has validated the URL.
        var urlRequest = URLRequest(url: URL(string: request.url)!, cachePolicy: .reloadIgnoringLocalCacheData)
        urlRequest.httpMethod = request.method
        urlRequest.timeoutInterval = min(session.configuration.timeoutIntervalForRequest, request.idleTimeout ?? .infinity)
        urlRequest.setValue("identity", forHTTPHeaderField: "Accept-Encoding")
        // A background session resumes a large download by itself, so its reply must be the whole file.
        let omitsRange = session !== foregroundSession && request.downloadPath != nil
        for (name, value) in request.headers where name != "range" || !omitsRange {
            urlRequest.setValue(value, forHTTPHeaderField: name)
        }
        return urlRequest
    }
}
