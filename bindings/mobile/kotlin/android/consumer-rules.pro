# JNA finds fields and methods by their names, and refers to desktop classes that it never loads on Android.
-keep class com.sun.jna.** { *; }
-keep class onesum.** { *; }
-dontwarn java.awt.*
