import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// Ends a run from another thread. The next run continues it.
public final class Cancellation: @unchecked Sendable {
    private let condition = NSCondition()
    private var isCancelled = false

    public init() {}

    public func cancel() { update { isCancelled = true } }

    /// Changes what a call of `wait` is waiting for.
    func update(_ change: () -> Void) {
        condition.lock()
        change()
        condition.broadcast()
        condition.unlock()
    }

    func sleep(for delay: TimeInterval) throws {
        let end = Date(timeIntervalSinceNow: delay)
        condition.lock()
        defer { condition.unlock() }
        while !isCancelled && condition.wait(until: end) {}
        if isCancelled { throw CancellationError() }
    }

    func wait(until isDone: () -> Bool) throws {
        condition.lock()
        defer { condition.unlock() }
        while !isCancelled && !isDone() { condition.wait() }
        if isCancelled { throw CancellationError() }
    }
}

/// Sends one request at a time in an ordinary `URLSession`.
final class BlockingSession: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    private let task: TaskInfo
    private let cancellation: Cancellation
    private var session: URLSession!

    // The session's queue uses `running` only while `send` waits. The cancellation's lock protects `result`.
    private var running: ForegroundRequest?
    private var result: Result<HttpReply, Error>?

    init(task: TaskInfo, cancellation: Cancellation, configure: (URLSessionConfiguration) -> Void) {
        (self.task, self.cancellation) = (task, cancellation)
        super.init()
        let configuration = URLSessionConfiguration.ephemeral
        configuration.timeoutIntervalForRequest = defaultIdleTimeout
        configuration.allowsCellularAccess = false
        configure(configuration)
        session = URLSession(configuration: configuration, delegate: self, delegateQueue: nil)
    }

    /// Throws only after a cancellation, and must then not be called again.
    func send(_ request: HttpRequest) throws -> Result<HttpReply, Error> {
        try cancellation.sleep(for: request.delay)
        let started = ForegroundRequest(request, in: session)
        (running, result) = (started, nil)
        started.task.resume()
        try cancellation.wait { result != nil }
        return result!
    }

    /// The session retains its delegate until this call. A request in progress may still save its upload.
    func close() { session.finishTasksAndInvalidate() }

    func urlSession(_ session: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        running?.appendToReply(data)
    }

    func urlSession(_ session: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        let reply = running.map { buildReply(task.response, body: $0.finishReply(after: error)) }
        cancellation.update { result = reply }
    }

    /// Refuses every redirect.
    func urlSession(
        _ session: URLSession,
        task: URLSessionTask,
        willPerformHTTPRedirection response: HTTPURLResponse,
        newRequest request: URLRequest,
        completionHandler: @escaping @Sendable (URLRequest?) -> Void
    ) {
        completionHandler(nil)
    }

    #if canImport(Security)
    func urlSession(
        _ session: URLSession,
        didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        let (disposition, credential) = answerChallenge(challenge, for: task)
        completionHandler(disposition, credential)
    }
    #else
    /// Foundation for Linux calls this after the whole reply with status 401. Its default handling never ends the task,
    /// and a cancellation can crash it, so the task is abandoned.
    func urlSession(
        _ session: URLSession,
        task: URLSessionTask,
        didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        urlSession(session, task: task, didCompleteWithError: nil)
    }
    #endif
}
