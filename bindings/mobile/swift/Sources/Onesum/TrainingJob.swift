// Drives the runs of a job. The native library makes every decision.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// A device's whole job in one task. The functions run on the job's thread.
public struct TrainingJob: Sendable {
    public let config: JobConfig
    private let attest: @Sendable (String) throws -> String?
    let report: @Sendable (JobEvent) -> Void
    private let configureSession: @Sendable (URLSessionConfiguration) -> Void
    private let train: @Sendable (Training) throws -> Void

    /// `attest` returns the enrolment token for the device's public key. `train` reads the model and sets the change.
    /// An error from either is passed to `report`, and the job tries again later. `configureSession` can allow cellular access.
    public init(
        config: JobConfig,
        attest: @escaping @Sendable (_ publicKey: String) throws -> String? = { _ in nil },
        report: @escaping @Sendable (JobEvent) -> Void = { _ in },
        configureSession: @escaping @Sendable (URLSessionConfiguration) -> Void = { _ in },
        train: @escaping @Sendable (Training) throws -> Void
    ) {
        (self.config, self.attest, self.report, self.configureSession, self.train) = (config, attest, report, configureSession, train)
    }

    /// Does all that is due, and returns the time to the next run. `directory` holds the device's key and the job's state.
    /// It blocks. A cancellation or a kill ends the run, and the next one continues it.
    public func run(directory: URL, timeLimit: TimeInterval = 540, cancellation: Cancellation = Cancellation()) throws -> TimeInterval {
        let run = JobRun(directory: directory.path, config: config, timeLimit: timeLimit)
        var session: BlockingSession?
        defer { session?.close() }
        var step = run.advance()
        while true {
            switch step {
            case .send(let request):
                session = try session ?? BlockingSession(task: run.getTask(), cancellation: cancellation, configure: configureSession)
                switch try session!.send(request) {
                case .success(let reply): step = run.handleReply(reply: reply)
                case .failure(let error): step = run.handleFailure(reason: error.localizedDescription)
                }
            case .attest(let publicKey):
                do { step = run.handleAttestation(token: try attest(publicKey)) } catch { step = run.handleFailure(reason: "\(error)") }
            case .train(let training):
                do {
                    try train(training)
                    step = run.advance()
                } catch {
                    step = run.handleFailure(reason: "\(error)")
                }
            case .report(let event):
                report(event)
                step = run.advance()
            case .finish(let nextRunIn):
                return nextRunIn
            }
        }
    }
}

extension Training {
    /// Returns a float tensor of the round's model, in C order. It may have been published in 16 bits.
    public func readTensor(_ name: String) throws -> [Float] {
        let model = try getModel()
        var bytes = Data(count: Int(try model.countElements(name: name)) * MemoryLayout<Float>.size)
        try model.copyTensorAsFloat32(name: name, output: &bytes)
        var floats = [Float](repeating: 0, count: bytes.count / MemoryLayout<Float>.size)
        floats.withUnsafeMutableBytes { $0.copyBytes(from: bytes) }
        return floats
    }

    /// Sets the change of a float tensor, in C order.
    public func setChange(_ name: String, _ change: [Float]) throws {
        try setChangeBytes(name: name, dataType: .float32, elements: change.withUnsafeBytes { Data($0) })
    }
}
