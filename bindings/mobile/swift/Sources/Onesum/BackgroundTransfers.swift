import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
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
    private var isInBackground = false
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
            configuration.timeoutIntervalForRequest = defaultIdleTimeout
            configure(configuration)
        }
        foregroundSession = URLSession(configuration: foreground, delegate: self, delegateQueue: queue)
        backgroundSession = URLSession(configuration: background, delegate: self, delegateQueue: queue)
    }

    /// Starts a transfer from a step that the participant returned.
    public func start(_ step: Step, after extraDelay: TimeInterval = 0) {
        queue.addOperation { self.advance(after: extraDelay) { [step] } }
    }

    /// Continues the running transfers in the background session, and starts every later one there. Call it when the
    /// app's running time ends.
    public func moveToBackground(completionHandler: @escaping @Sendable () -> Void = {}) {
        queue.addOperation {
            self.isInBackground = true
            let requests = self.foregroundRequests.values
            self.foregroundRequests = [:]
            for running in requests {
                running.task.cancel()
                self.sendInBackground(running.request, at: running.startDate)
            }
            completionHandler()
        }
    }

    /// Sends later requests in the ordinary session again. Call it when the app gets running time.
    public func moveToForeground() {
        queue.addOperation { self.isInBackground = false }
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
                self.advance {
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

    /// Call it from `application(_:handleEventsForBackgroundURLSession:completionHandler:)`. The app is suspended
    /// after `handler`, so this also calls `moveToBackground`.
    public func setEventsHandler(_ handler: @escaping @Sendable () -> Void) {
        moveToBackground()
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
            return finishRequest(running.request.id, response: task.response, body: running.finishReply(after: error))
        }
        let bytes = replyBytes.removeValue(forKey: task.taskIdentifier) ?? Data()
        let file = replyFiles.removeValue(forKey: task.taskIdentifier)
        defer { if let file { try? FileManager.default.removeItem(at: file) } }
        guard let requestId = task.taskDescription else { return }

        let body: ReplyBody = file.map { .inFile(path: $0.path) } ?? .inMemory(bytes: bytes)
        // An upload's reply is lost if the app was terminated between its body and this call.
        let hasBody = file != nil || !bytes.isEmpty || (task.response as? HTTPURLResponse)?.statusCode == 204
        let failure = error ?? (hasBody ? nil : URLError(.zeroByteResource))
        finishRequest(requestId, response: task.response, body: failure.map { .failure($0) } ?? .success(body))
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
    public func urlSession(
        _ session: URLSession,
        didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        let (disposition, credential) = answerChallenge(challenge, for: participant.getTask())
        completionHandler(disposition, credential)
    }

    public func urlSessionDidFinishEvents(forBackgroundURLSession session: URLSession) {
        if let handler = eventsHandler { DispatchQueue.main.async(execute: handler) }
        eventsHandler = nil
    }
    #else
    /// Foundation for Linux calls this after the whole reply with status 401. Its default handling never ends the task,
    /// and a cancellation can crash it, so the task is abandoned.
    public func urlSession(
        _ session: URLSession,
        task: URLSessionTask,
        didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        urlSession(session, task: task, didCompleteWithError: nil)
    }
    #endif

    private func finishRequest(_ requestId: String, response: URLResponse?, body: Result<ReplyBody, Error>) {
        advance {
            switch buildReply(response, body: body) {
            case .success(let reply):
                return [try participant.handleReply(requestId: requestId, reply: reply)]
            case .failure(let error):
                return [try participant.handleFailure(requestId: requestId, reason: error.localizedDescription)]
            }
        }
    }

    private func advance(after extraDelay: TimeInterval = 0, _ computeSteps: () throws -> [Step]) {
        do {
            for step in try computeSteps() {
                guard case .send(let request) = step else {
                    completion(self, .success(step))
                    continue
                }
                let startDate = Date(timeIntervalSinceNow: request.delay + extraDelay)
                if isInBackground {
                    sendInBackground(request, at: startDate)
                } else {
                    sendInForeground(request, at: startDate)
                }
            }
        } catch {
            completion(self, .failure(error))
        }
    }

    private func sendInForeground(_ request: HttpRequest, at startDate: Date) {
        let running = ForegroundRequest(request, in: foregroundSession, startDate: startDate)
        foregroundRequests[running.task.taskIdentifier] = running
        resumeTask(running.task, at: startDate)
    }

    private func sendInBackground(_ request: HttpRequest, at startDate: Date) {
        var urlRequest = buildUrlRequest(request, for: backgroundSession)
        // A background session resumes a large download by itself, so its reply must be the whole file.
        if request.downloadPath != nil { urlRequest.setValue(nil, forHTTPHeaderField: "range") }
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
}
