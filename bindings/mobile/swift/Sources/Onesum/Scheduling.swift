// Lets iOS start the runs of a job.
#if canImport(BackgroundTasks) && !os(macOS)
@preconcurrency import BackgroundTasks
import Foundation

/// After a run that could not start, or that the system has ended.
private let retryDelay: TimeInterval = 60

extension TrainingJob {
    /// Runs the job whenever it is due, and the device is idle and charging. Call it once, before the app has finished launching.
    /// `identifier` must be in the app's `BGTaskSchedulerPermittedIdentifiers`.
    public func schedule(identifier: String) {
        BGTaskScheduler.shared.register(forTaskWithIdentifier: identifier, using: nil) { task in
            // A kill during the run would otherwise end the job until the app's next launch.
            submitRequest(identifier, delay: retryDelay)
            let cancellation = Cancellation()
            let completion = TaskCompletion(task)
            task.expirationHandler = {
                cancellation.cancel()
                completion.complete(success: false)
            }
            Thread.detachNewThread {
                let nextRunIn = try? run(directory: createStateDirectory(), cancellation: cancellation)
                if let nextRunIn { submitRequest(identifier, delay: nextRunIn) }
                completion.complete(success: nextRunIn != nil)
            }
        }
        BGTaskScheduler.shared.getPendingTaskRequests { requests in
            if !requests.contains(where: { $0.identifier == identifier }) { submitRequest(identifier, delay: 0) }
        }
    }

    /// Replaces any pending request with `identifier`.
    private func submitRequest(_ identifier: String, delay: TimeInterval) {
        let request = BGProcessingTaskRequest(identifier: identifier)
        request.requiresExternalPower = true
        request.requiresNetworkConnectivity = true
        request.earliestBeginDate = Date(timeIntervalSinceNow: delay)
        do {
            try BGTaskScheduler.shared.submit(request)
        } catch {
            report(.failed(cause: .config, reason: "cannot schedule the task \(identifier): \(error)"))
        }
    }
}

/// Completes a task once, although its run and its expiration can end at the same time.
private final class TaskCompletion: @unchecked Sendable {
    private let lock = NSLock()
    private var task: BGTask?

    init(_ task: BGTask) { self.task = task }

    func complete(success: Bool) {
        lock.lock()
        defer { lock.unlock() }
        task?.setTaskCompleted(success: success)
        task = nil
    }
}

private func createStateDirectory() throws -> URL {
    let parent = try FileManager.default.url(for: .applicationSupportDirectory, in: .userDomainMask, appropriateFor: nil, create: true)
    let directory = parent.appendingPathComponent("onesum")
    try FileManager.default.createDirectory(at: directory, withIntermediateDirectories: true)
    #if canImport(Darwin)
    try (directory as NSURL).setResourceValue(true, forKey: .isExcludedFromBackupKey)
    #endif
    return directory
}
#endif
