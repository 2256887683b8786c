import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// A request of an ordinary session. It reads the reply within the request's size limit, and into its download file
/// if it has one.
final class ForegroundRequest {
    let request: HttpRequest
    let task: URLSessionTask
    let startDate: Date

    private var bytes = Data()
    private var file: FileHandle?
    private var receivedByteCount: UInt64 = 0
    private var writeError: Error?

    /// The caller resumes `task`.
    init(_ request: HttpRequest, in session: URLSession, startDate: Date = Date()) {
        let urlRequest = buildUrlRequest(request, for: session)
        task = request.bodyPath.map { session.uploadTask(with: urlRequest, fromFile: URL(fileURLWithPath: $0)) }
            ?? session.dataTask(with: urlRequest)
        (self.request, self.startDate) = (request, startDate)
    }

    func appendToReply(_ data: Data) {
        guard writeError == nil, !exceedsLimit else { return }
        receivedByteCount += UInt64(data.count)
        do {
            if let file = try openDownloadFile() { try file.write(contentsOf: data) } else { bytes.append(data) }
        } catch {
            writeError = error
        }
        if writeError != nil || exceedsLimit { task.cancel() }
    }

    /// `error` is the task's. An excessive body is returned, so that the library reports it.
    func finishReply(after error: Error?) -> Result<ReplyBody, Error> {
        if let failure = writeError ?? (exceedsLimit ? nil : error) { return .failure(failure) }
        return .success(file == nil ? .inMemory(bytes: bytes) : .inFile(path: request.downloadPath!))
    }

    private var exceedsLimit: Bool { receivedByteCount > request.maxReplyBytes }

    private func openDownloadFile() throws -> FileHandle? {
        let status = (task.response as? HTTPURLResponse)?.statusCode
        if file == nil, let path = request.downloadPath, status == 200 || status == 206 {
            let url = URL(fileURLWithPath: path)
            if status == 200 || !FileManager.default.fileExists(atPath: path) { try Data().write(to: url) }
            file = try FileHandle(forWritingTo: url)
            try file?.seekToEnd()
        }
        return file
    }
}
