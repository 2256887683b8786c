// A test double of Apple's framework. It launches each request at its `earliestBeginDate`, and forgets it at a kill.
import Foundation

public class BGTaskRequest: @unchecked Sendable {
    public let identifier: String
    public var earliestBeginDate: Date?

    public init(identifier: String) { self.identifier = identifier }
}

public final class BGProcessingTaskRequest: BGTaskRequest, @unchecked Sendable {
    public var requiresExternalPower = false
    public var requiresNetworkConnectivity = false
}

public class BGTask {
    public var expirationHandler: (() -> Void)?
    fileprivate let completion = DispatchSemaphore(value: 0)

    public func setTaskCompleted(success: Bool) { completion.signal() }
}

public final class BGTaskScheduler: @unchecked Sendable {
    public static let shared = BGTaskScheduler()

    private let lock = NSLock()
    private var launchHandler: ((BGTask) -> Void)?
    private var pendingRequest: BGTaskRequest?
    private var runningTask: BGTask?

    @discardableResult
    public func register(forTaskWithIdentifier identifier: String, using queue: DispatchQueue?, launchHandler: @escaping (BGTask) -> Void) -> Bool {
        self.launchHandler = launchHandler
        return true
    }

    public func submit(_ request: BGTaskRequest) throws { lock.withLock { pendingRequest = request } }

    public func getPendingTaskRequests(completionHandler: @escaping @Sendable ([BGTaskRequest]) -> Void) {
        completionHandler(lock.withLock { pendingRequest.map { [$0] } ?? [] })
    }

    /// Launches tasks until no request is pending. It skips the delay after a task that has expired.
    public func runTasks(onExpiration: () -> Void) {
        var hasExpired = false
        while let request = lock.withLock({ pendingRequest }) {
            if !hasExpired { Thread.sleep(until: request.earliestBeginDate ?? Date()) }
            let task = BGTask()
            lock.withLock { pendingRequest = nil }
            launchHandler!(task)
            lock.withLock { runningTask = task }
            task.completion.wait()
            hasExpired = takeRunningTask() == nil
            if hasExpired { onExpiration() }
        }
    }

    /// As when the user picks up the phone.
    public func expireTask() { takeRunningTask()?.expirationHandler?() }

    private func takeRunningTask() -> BGTask? {
        lock.withLock {
            defer { runningTask = nil }
            return runningTask
        }
    }
}
