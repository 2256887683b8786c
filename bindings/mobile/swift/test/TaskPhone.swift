// The app of kotlin/test/TaskPhone.kt.
import Foundation

/// Blocks until the transfer that `step` starts has ended.
private func runTransfer(_ participant: Participant, _ step: Step) throws -> Step {
    let semaphore = DispatchSemaphore(value: 0)
    nonisolated(unsafe) var result: Result<Step, Error>?
    let transfers = BackgroundTransfers(participant: participant, identifier: "onesum") { _, outcome in
        result = outcome
        semaphore.signal()
    }
    transfers.start(step)
    semaphore.wait()
    return try result!.get()
}

func runTaskPhone() throws {
    let config = ParticipantConfig(
        directory: directory.appendingPathComponent("state").path,
        trustToml: try readText("trust.toml"),
        urls: try readText("urls.txt").components(separatedBy: "\n"),
        enrolmentUrls: [try readText("enrolment-url.txt")]
    )
    let device = try Participant(config: config)
    let credential = try? Data(contentsOf: directory.appendingPathComponent("credential"))
    _ = try runTransfer(device, credential.map(device.installCredential) ?? device.enroll(token: readText("token.txt")))
    guard case .tasksListed(["default", "de"]) = try runTransfer(device, device.listTasks()) else { exit(1) }

    _ = try runTransfer(device, device.findTask(name: "de"))
    let task = try device.openTask(nameOrId: "de")
    guard case .roundFound(let round) = try runTransfer(task, task.findRound()) else { exit(1) }
    var update = Data(count: 4 * Int(round.getDimension()))
    update[0] = UInt8(round.getNumber())
    guard case .saved(let number, _) = try runTransfer(task, task.prepareIntegers(round: round, values: update)) else { exit(1) }
    printLine("saved \(number)")
    let rounds = try task.listUploads().map(\.round).filter { number in
        _ = try runTransfer(task, task.downloadSample(round: number))
        return try task.checkRound(round: number).isReceiptIncluded
    }
    printLine("included \(rounds)")
}
