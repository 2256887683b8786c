// The sample of release 0.4.0, which drives the transfers by itself.
import Onesum

/// Call it at every launch, also one in the background.
func launchTransfers(participant: Participant) -> BackgroundTransfers {
    let transfers = BackgroundTransfers(participant: participant, identifier: "onesum", configure: configureSession) { transfers, outcome in
        do {
            switch try outcome.get() {
            case .roundFound(let round):
                // A refused upload or an expired result leaves its round's files.
                for number in try participant.listRounds().dropLast(8) { try participant.deleteRound(round: number) }
                guard try participant.isSelected(round: round), !round.isAwaitingModel(), round.hasTimeForUpload(uplinkBytesPerSecond: 1_250_000) else { return }
                let update = try participant.quantizeTensors(tensors: loadTrainedTensors(), weight: exampleCount, model: loadModelDigest())
                transfers.start(try participant.prepareUpdate(round: round, update: update, trainingToken: loadTrainingToken()))
            case .saved(let number, _):
                transfers.start(try participant.downloadResult(round: number))
            case .downloaded(let number):
                // A launch can resume a transfer whose background request has just ended.
                guard try participant.listUploads().contains(where: { $0.round == number }) else { return }
                try applyResult(participant.verifyResult(round: number))
                try participant.deleteRound(round: number)
            default:
                break
            }
        } catch {
            report(error)
        }
    }
    transfers.resumePendingUploads(includingSaved: true)
    return transfers
}
