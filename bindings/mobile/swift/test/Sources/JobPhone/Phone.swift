// The system and the rest of the app around the sample of docs/mobile.md, which scripts/build-swift-test extracts.
//
// Usage: JobPhone DIRECTORY. It installs the file `credential` if there is one, and prints each event.
// A line on standard input makes the running task expire.
import BackgroundTasks
import Foundation
import Onesum

let trainingSeconds: UInt32 = 1
let aggregatorUrls = readText("urls.txt").components(separatedBy: "\n")
let enrolmentUrls = [readText("enrolment-url.txt")]

@main
enum Phone {
    static func main() throws {
        if let credential = FileManager.default.contents(atPath: CommandLine.arguments[1] + "/credential") {
            try installCredential(credential)
        }
        scheduleTraining(trustToml: readText("trust.toml"))
        Thread.detachNewThread { while readLine() != nil { BGTaskScheduler.shared.expireTask() } }
        BGTaskScheduler.shared.runTasks { printLine("stopped") }
    }
}

@Sendable func requestAttestation(publicKey: String) -> String { readText("token.txt") }

@Sendable func logEvent(_ event: JobEvent) {
    switch event {
    case .saved(let round, _, _):
        printLine("saved \(round)")
    case .checked(let report):
        printLine("checked \(report.round) members=\(report.memberCount) included=\(report.isReceiptIncluded) model=\(report.modelDigest ?? "null")")
    default:
        printLine("\(event)")
    }
}

private func installCredential(_ credential: Data) throws {
    let directory = CommandLine.arguments[1] + "/no_backup/onesum"
    let participant = try Participant(config: ParticipantConfig(directory: directory, trustToml: readText("trust.toml"), urls: aggregatorUrls))
    let completion = DispatchSemaphore(value: 0)
    let transfers = BackgroundTransfers(participant: participant, identifier: "onesum") { _, outcome in
        if case .failure(let error) = outcome { printLine("\(error)") }
        completion.signal()
    }
    transfers.start(try participant.installCredential(credential: credential))
    completion.wait()
}

private func readText(_ name: String) -> String {
    try! String(contentsOf: URL(fileURLWithPath: CommandLine.arguments[1]).appendingPathComponent(name), encoding: .utf8)
}

private func printLine(_ line: String) { FileHandle.standardOutput.write(Data("\(line)\n".utf8)) }
