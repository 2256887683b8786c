// A test double of the part of Android's class that the worker and the manual's sample use.
package android.content

import java.io.File
import java.io.InputStream

open class Context {
    /** The app's installation, which the test sets. */
    lateinit var rootDirectory: File

    val noBackupFilesDir: File get() = rootDirectory.resolve("no_backup")
    val assets: AssetManager get() = AssetManager(rootDirectory)
}

class AssetManager(private val directory: File) {
    fun open(name: String): InputStream = directory.resolve(name).inputStream()
}
