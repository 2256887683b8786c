// The rest of an app around Sample.swift.
//
// Usage: StepPhone DIRECTORY WEIGHT foreground|background|check. It prints its verified result, and writes the mean.
// With `check` it only runs the routine check of round 1, in the background session.
import Foundation
import FoundationNetworking
import Onesum

let directory = URL(fileURLWithPath: CommandLine.arguments[1])
let exampleCount = UInt32(CommandLine.arguments[2])!

@main
enum Phone {
    static func main() throws {
        let config = ParticipantConfig(
            directory: directory.appendingPathComponent("state").path,
            trustToml: try readText("trust.toml"),
            urls: try readText("urls.txt").components(separatedBy: "\n"),
            schemaJson: try readText("schema.json")
        )
        let participant = try Participant(config: config)
        if try participant.getDeviceId() == nil {
            // Standard input and output stand in for the app's enrolment service.
            printLine("enrol \(try participant.getPublicKey())")
            _ = try participant.installCredential(credential: Data(contentsOf: URL(fileURLWithPath: readLine()!)))
        }
        if CommandLine.arguments[3] == "check" {
            let transfers = BackgroundTransfers(participant: participant, identifier: "onesum") { _, outcome in
                do {
                    _ = try outcome.get()
                    let check = try participant.checkRound(round: 1)
                    printLine("checked rows=\(check.checkedRows.count) bytes=\(check.downloadedBytes)")
                    exit(0)
                } catch {
                    report(error)
                }
            }
            transfers.startInBackground(try participant.downloadSample(round: 1))
        } else if CommandLine.arguments[3] == "background" {
            launchTransfers(participant: participant).startInBackground(participant.findRound())
        } else {
            launchTransfers(participant: participant).start(participant.findRound())
        }
        while true { Thread.sleep(forTimeInterval: 60) }
    }
}

extension BackgroundTransfers {
    /// Foundation for Linux can crash when a running task is cancelled, so the request is moved before it starts.
    func startInBackground(_ step: Step) {
        start(step, after: 1)
        moveToBackground()
    }
}

/// The test has a silent URL.
@Sendable func configureSession(_ configuration: URLSessionConfiguration) {
    configuration.timeoutIntervalForRequest = 4
    let isBackgroundSession = configuration.timeoutIntervalForResource == 180
    if CommandLine.arguments[3] == "background" && !isBackgroundSession { configuration.protocolClasses = [SuspendedSession.self] }
}

/// Stands in for the ordinary session of an app whose running time has ended.
final class SuspendedSession: URLProtocol {
    override class func canInit(with request: URLRequest) -> Bool { true }
    override class func canonicalRequest(for request: URLRequest) -> URLRequest { request }
    override func startLoading() { report(URLError(.cancelled)) }
    override func stopLoading() {}
}

func loadTrainedTensors() throws -> TensorSet {
    let (elements, tensors) = (try Data(contentsOf: directory.appendingPathComponent("tensor.bin")), TensorSet())
    try tensors.addTensor(name: "weights", dataType: .float32, shape: [UInt32(elements.count / 4)], elements: elements)
    return tensors
}

func loadModelDigest() throws -> String? { try readText("model.txt") }

func loadTrainingToken() -> String? { nil }

func applyResult(_ result: RoundResult) throws {
    var mean = try Data(count: Data(contentsOf: directory.appendingPathComponent("tensor.bin")).count)
    try result.decodeMean().copyTensor(name: "weights", output: &mean)
    try mean.write(to: directory.appendingPathComponent("mean.bin"))
    printLine("verified members=\(result.getMemberCount()) included=\(result.isReceiptIncluded())")
    exit(0)
}

func report(_ error: Error) {
    printLine("error \(error)")
    exit(1)
}

func readText(_ name: String) throws -> String {
    try String(contentsOf: directory.appendingPathComponent(name), encoding: .utf8)
}

func printLine(_ line: String) { FileHandle.standardOutput.write(Data("\(line)\n".utf8)) }
