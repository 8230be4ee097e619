# R8 applies these rules to every application that embeds the library.

# ServiceLoader finds the implementation of the API by name.
-keep interface io.balticrelay.node.NodeBuilder$Factory
-keep class * implements io.balticrelay.node.NodeBuilder$Factory { public <init>(); }

# Netty finds fields by name, and reads the annotations and type parameters of handlers.
-keepattributes Signature,InnerClasses,EnclosingMethod,RuntimeVisibleAnnotations
-keep class io.netty.** { *; }

# protobuf-javalite finds the fields of a message by name.
-keepclassmembers class * extends com.google.protobuf.GeneratedMessageLite { <fields>; }

# Conscrypt calls this method of Java 20 by reflection.
-keepclassmembers class io.balticrelay.** extends javax.net.ssl.SSLParameters {
  public java.lang.String[] getNamedGroups();
}

# Native code finds these classes and their fields by name.
-keep class org.conscrypt.** { *; }
-keep class com.github.luben.zstd.** { *; }

# Optional integrations of the dependencies, which the library never uses.
-dontwarn com.oracle.svm.**
-dontwarn io.netty.internal.tcnative.**
-dontwarn io.netty.pkitesting.**
-dontwarn java.lang.foreign.**
-dontwarn org.apache.commons.logging.**
-dontwarn org.apache.log4j.**
-dontwarn org.apache.logging.log4j.**
-dontwarn org.bouncycastle.cert.**
-dontwarn org.bouncycastle.openssl.**
-dontwarn org.bouncycastle.operator.**
-dontwarn org.bouncycastle.pkcs.**
-dontwarn org.jetbrains.annotations.**
-dontwarn org.osgi.annotation.**
-dontwarn reactor.blockhound.**

# Classes that Android lacks, and that the code uses only where they exist.
-dontwarn java.lang.Module
-dontwarn java.lang.ProcessHandle
-dontwarn java.lang.management.**
-dontwarn java.util.zip.CRC32C
-dontwarn javax.naming.ldap.**
-dontwarn jdk.jfr.**
