<?xml version="1.0" encoding="utf-8"?>
<!-- The texts come from the core, which has them from client/texts. -->
<FrameLayout xmlns:android="http://schemas.android.com/apk/res/android"
    android:id="@+id/screen"
    android:layout_width="match_parent"
    android:layout_height="match_parent"
    android:fitsSystemWindows="true">

    <ScrollView android:layout_width="match_parent" android:layout_height="match_parent">
        <LinearLayout
            android:layout_width="match_parent"
            android:layout_height="wrap_content"
            android:orientation="vertical"
            android:padding="@dimen/margin">

            <TextView android:id="@+id/headline" style="@style/Row.Text" android:accessibilityLiveRegion="polite"
                android:textColor="?android:attr/textColorPrimary" android:textSize="28sp" />
            <TextView android:id="@+id/detail" style="@style/Row.Text" />
            <TextView android:id="@+id/warning" style="@style/Row.Text" android:textColor="#FFC857" />
            <TextView android:id="@+id/data" style="@style/Row.Text" />
            <TextView android:id="@+id/days" style="@style/Row.Text" />
            <TextView android:id="@+id/problem" style="@style/Row.Text" android:textColor="#FFC857" />
            <Button android:id="@+id/toggle" style="@style/Row" android:minHeight="72dp" android:textSize="20sp" />

            <Switch android:id="@+id/domestic" style="@style/Row.Switch" android:layout_marginTop="24dp" />
            <TextView android:id="@+id/domestic_line" style="@style/Row.Text" android:accessibilityLiveRegion="polite" />
            <TextView android:id="@+id/domestic_risk" style="@style/Row.Text" android:textSize="14sp" />
            <Button android:id="@+id/domestic_show" style="@style/Row" />

            <EditText android:id="@+id/link" style="@style/Row" android:layout_marginTop="32dp"
                android:imeOptions="flagNoPersonalizedLearning" android:importantForAutofill="no"
                android:inputType="textUri|textNoSuggestions" android:maxLength="16384" android:textDirection="ltr" />
            <Button android:id="@+id/paste" style="@style/Row" />
            <Button android:id="@+id/save" style="@style/Row" />
            <TextView android:id="@+id/notice" style="@style/Row.Text" android:accessibilityLiveRegion="polite" />

            <Button android:id="@+id/apps" style="@style/Row" android:layout_marginTop="32dp" />
            <Switch android:id="@+id/plain_tcp" style="@style/Row.Switch" />
            <TextView android:id="@+id/plain_tcp_why" style="@style/Row.Text" android:textSize="14sp" />
            <Switch android:id="@+id/no_dns_advice" style="@style/Row.Switch" />
            <TextView android:id="@+id/no_dns_advice_why" style="@style/Row.Text" android:textSize="14sp" />
            <Button android:id="@+id/settings" style="@style/Row" />
            <TextView android:id="@+id/advice" style="@style/Row.Text" android:textSize="14sp" />
            <TextView android:id="@+id/credit" style="@style/Row.Text" android:textSize="12sp" />
        </LinearLayout>
    </ScrollView>
</FrameLayout>
