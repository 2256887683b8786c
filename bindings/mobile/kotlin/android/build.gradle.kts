// scripts/build-aar copies this file beside the sources and the native libraries.
plugins {
    id("com.android.library") version "8.13.0"
    kotlin("android") version "2.3.20"
    `maven-publish`
}

android {
    namespace = "onesum"
    compileSdk = 35
    defaultConfig {
        minSdk = 26
        consumerProguardFiles("consumer-rules.pro")
    }
    sourceSets["main"].manifest.srcFile("AndroidManifest.xml")
    publishing { singleVariant("release") }
}

kotlin { jvmToolchain(17) }

dependencies {
    implementation("net.java.dev.jna:jna:5.17.0@aar")
    api("androidx.work:work-runtime:2.9.1")
}

publishing {
    publications.register<MavenPublication>("release") {
        groupId = "onesum"
        artifactId = "onesum"
        afterEvaluate { from(components["release"]) }
    }
    repositories.maven(layout.projectDirectory.dir("repository"))
}
